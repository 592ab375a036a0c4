# State points used up the centre's calls

- **Found by:** an independent model's test of 5ae720cf.
- **Symptom:** With 60 scheduled decisions on SCADA actions, `plan` named healthy members as unreachable.
- **Cause:** Each point asked a member about its pending decision every 0.8 s, however far off that was.
- **Fix:** A point reads only the centre's reports, whose coverage decides its validity. A command still asks about its own decision.
- **Cost:** The end of a decision that was opened elsewhere appears with the initiator's report, which can wait 10 s under load.
- **Tests:** `TestStatePointAsksNoMemberAboutAScheduledDecision`.
