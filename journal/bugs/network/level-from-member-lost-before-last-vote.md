# A member lost before the last vote still let the others switch

Found by an independent model's test of f96d07f.

**Symptom.** That happened with a threshold of 1. With fixed execution a missing vote also waited for the deadline, and left 1 in R decisions `uncertain`.

**Cause.** Members claimed level 0 while votes were missing. The claim outlived its member, and ended the initiator's right to cancel.

**Fix.** No member claims level 0 before it knows that all have voted. The initiator cancels two exchanges and one stall after `vote_by`, and any other member at the last cutoff.

**Cost.** One exchange before the levels, [recorded here](accepted-yes-gives-no-go.md#cost).

**Tests.** `TestMemberLostBeforeLastVotePreventsEveryLevel`, `TestMissingVoteEndsInProvenAllNoGo`. Two tests in `claim_test.go` now deliver the votes before their levels. The adversaries start when
the victim knows of all votes, since its yes is final only then; earlier they caused no split.
