# SCADA's guard let repeats switch, and refused new orders

**Found by.** Independent models' tests of 5ae720cf, on real processes. The last four rows were their leads from reading, and were then shown on the virtual clock.

| Symptom | Cause | Fix |
|---|---|---|
| A repeat at the second centre switched 5 s after a cancellation | A member named only its last decision, and a later NO-GO hid the cancelled one | A member keeps the time of the action's last cancellation |
| A repeat reclosed a tripped slow device 12 s after the termination | The 30 s counted from the execution | They count from the last result |
| An isolated centre joined a decision that had ended and been reversed, and terminated positively | A read with no answer returned the stored view | A command asks the members first, and a join needs a member's answer |
| A repeat reclosed a tripped breaker after another action had failed | Any GO ended the 30 s | Only a decision in which every member has switched does |
| An order was refused after its reverse at the other centre | The reverse was sought only in the reports | Members name it |
| A centre with a new disk refused an order for an old cancellation | It dated that by the arrival of the report | The cancellation's own time counts |
| A later NO-GO hid a switch from a centre without reports | As in the first row | A member names the decision that it has executed last |
| A cancellation long after the NO-GO, which the first member had missed, gave no protection | One member's answer sufficed | The answers must meet every quorum |
| A resolution ended the 30 s | The guard covered only the state 3 | It covers each decision that may have switched |
| An unresolved incident stopped commands for only two hours | The search ended there | It includes the centre's incidents of any age |

The [design](../../decisions/scada.md#what-the-members-remember) has the options.

**Failed attempt.** The members' history was at first only in memory, so a restart of all of them hid a switch again. The scan that replaces it first dated a completion by the time of the
scan, which let the first command start the 30 s.

**Cost.** A command that joins now takes a round trip more, and so does the first after each decision. A command is refused while a quorum is silent, where it used to open a decision that needed
those members. After a NO-GO each command reads the cancellations in one round, and not only for 30 s. A reply has about 30 more bytes, and three more IDs within the same limit.

**Restarts.** A cancellation stayed hidden from a centre without reports if a later NO-GO existed and every member that answered had restarted since. A member that is asked in the 30 s
after its controller has first reported an action now reads all its stored action states once, since a cancellation can name a decision of any age. If it cannot, it declines the question.

**Not covered.** The same case if every member that answers runs 0.5.0, or has lost its disk since the cancellation.

**Tests.** `TestGuardFollowsWhatTheMembersKnow`, `TestIsolatedCentreJoinsNoDecision`, `TestResolutionDoesNotShortenTheGuard`, `TestIncidentOfAnyAgeRefusesACommand`.
