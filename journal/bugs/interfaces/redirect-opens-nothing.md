# `propose` exited with 0 after a redirect, and opened nothing

**Found by.** An independent model's test of f96d07f.

**Symptom.** A 301 turned the POST into a GET of the list, which succeeded.

**Cause.** The client followed every redirect.

**Fix.** It follows only those that keep the method.

**Cost.** None known.

**Test.** `TestOpenFollowsOnlyARedirectThatKeepsItsMethod`.
