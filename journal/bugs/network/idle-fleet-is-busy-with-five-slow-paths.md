# An idle fleet is `busy` across a fifth slow path

**Found by.** An independent model's test of ca74da5, on real processes. An earlier test had shown it too.

**Symptom.** One tower had slow paths to five others. Of five requests, one at a time and one across each path, three were `busy`. For one path `/v1/plan` gave 5.3 s, and 10.6 s for the others.

**Cause.** An advert lists four paths, those in use first. The initiator's relay refuses a guaranteed offer across an omitted one (`RequestOmittedPaths`), and covers it in its next advert. The initiator neither plans again nor names the cause.
A path counts as used for a minute, so with rarer requests the refusal keeps coming back.

**Fix to try.** Return the path's delay with the refusal, and plan again within the opening call.

**Test.** `TestKnownIssueIdleFleetIsBusyAcrossAFifthSlowPath`.
