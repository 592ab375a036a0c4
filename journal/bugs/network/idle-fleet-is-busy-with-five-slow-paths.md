# An idle fleet is `busy` across a fifth slow path

**Found by.** An independent model's test of ca74da5, on real processes. An earlier test had shown it too.

**Symptom.** One tower had slow paths to five others. Of five requests, one at a time and one across each path, three were `busy`. For one path `/v1/plan` gave 5.3 s, and 10.6 s for the others.

**Cause.** An advert lists four paths, those in use first. The initiator's relay refused a guaranteed offer across an omitted one, and covered it in its next advert. The initiator neither planned again nor named the cause.
A path counts as used for a minute, so with rarer requests the refusal kept coming back.

**Fix.** An advert bounds all omitted paths with one delay and a filter of 127 bits for their towers (`wire.OmittedPaths`), and the refusal is gone. Planning again after a refusal would have left `/v1/plan` wrong.

**Cost.** 20 bytes in an advert that omits a path. A tower that shares its bit with a slow one gets the longer plan too. A station that runs 0.5.0 skips the field, so its first decision across such a path has too short a plan in place of `busy`.

**Test.** `TestIdleFleetPlansAcrossAFifthSlowPath`.
