# A repeat printed "with execution at" and no time

Found by an independent model's test, on real processes.

- **Symptom:** `propose` with a used key, at a member that had missed the proposal, ended its line with "with execution at".
- **Cause:** That member answers with the ID while it still fetches the decision.
- **Fix:** The line leaves out a time that the answer lacks.
- **Cost:** None.
- **Test:** `TestRepeatWithoutAPlanHasNoExecutionTime`, in `internal/server/api/display`.
