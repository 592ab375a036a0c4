# The page switched twice after the browser had resent a request

**Found by.** An independent model's test of dbb088a, in Chromium, with both centres behind one address.

**Symptom.** The first centre opened the decision and crashed. The second refused. The action switched while the dialog showed only the refusal, and the next click switched it again.

**Cause.** Chromium sends a request again when a reused connection closes, and a script cannot see that. The page took the refusal of the copy as final, and forgot the key.

**Fix.** A refusal no longer ends a key. The next request with that action text uses it again, and the page goes on looking for its decision, which it lists once it finds one.

**Cost.** One lookup at each refresh for each of up to 20 refused requests, for 24 h.

**Tests.** `TestPageKeepsTheKeyOfARefusedRequest`, `TestPageListsARefusedRequestThatHasOpenedADecision`, `TestPageOpensOtherTermsAfterARefusal`.
