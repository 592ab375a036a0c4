# The retry of a refused range made every vote late

**Found by.** An independent model's test of 6799bc9. A regression of ea49006.

**Symptom.** Five breakers on a 60 ms gateway answered only single points. After an idle minute, every proposal with the default `vote_time` ended as `votes_missing`.

**Cause.** Only votes read an idle device, so the retry of its refused range was due at each of them: four requests for a device in place of three.

**Fix.** A read that has a time to meet, such as a vote's or a last check's, retries no range.

**Cost.** A device that only such reads reach keeps its single-point reads until the controller restarts. Plans count those requests.

**Test.** `TestVoteDoesNotRetryARefusedRange`.
