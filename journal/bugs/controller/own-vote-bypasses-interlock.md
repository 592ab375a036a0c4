# A yes from the opening request bypassed the interlock

**Found by.** An independent model's test of f96d07f.

**Symptom.** With `propose --vote yes` only the other members switched. A second test showed the same with `gonogo vote`.

**Cause.** The station claimed levels on any saved yes, and the controller's cancellation raced with that. A no that met a saved yes was dropped.

**Fix.** A client with `Interlocks` marks its stream and its votes. While such a controller is connected, the station claims no level until that client has voted yes too. A refused no becomes a cancellation.

**Attempts and alternatives.** Discarding the opening vote would have broken controllers that open their own decisions, and would not cover `gonogo vote`.

**Cost.** The levels wait for the initiator's check. A program with `Interlocks` must answer every proposal.

**Test.** `TestInterlockCancelsAnOpeningYesAfterCommitAt`, `TestInterlockApprovesAnOpeningYes`.
