# The page switched an action twice after a reload

- **Found by** an independent model's test of f96d07f.
- **Symptom.** Confirm, pause or kill the centre, reload, and confirm again: two decisions switch. Without a reload, a deliberate later use of the text opened nothing and showed the old "Switched".
- **Cause.** The key of an unanswered request was in memory only, and only an answer removed it.
- **Fix.** The page saves each request in `localStorage` before it sends it, lists it, and finds its decision with the new `GET /v1/decision-by-key`. It deletes the request once it has shown that decision and the decision has ended. Until then the same text is a repeat, or needs a tick beside the earlier result.
- **Rejected.** Repeating automatically after a reload can open a decision that nobody wants any more. `sessionStorage` is lost with the tab.
- **Failed attempt.** The first version deleted a request at the moment that it showed the end, even if a reload followed at once. It now needs 2 s on a visible page that is not unloading.
- **Cost.** One or two HTTP requests a second for each saved request; unmeasured. Another browser, or the other centre's page, does not know the request.
- **Tests.** `TestPageKeepsAWaitingRequestAcrossAReload`, `TestPageRepeatsAnUnansweredRequestAfterAReload`, `TestPageDeletesARequestOnceItHasShownTheEnd`, `TestPageKeepsARequestThatIsAnsweredJustBeforeAReload`. On real processes, a pause and a kill each gave 2 decisions before the fix and 1 after.
