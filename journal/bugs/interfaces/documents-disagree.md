# The documents contradicted each other

**Found by.** An independent model's reading of f96d07f.

**Symptom.** Pages disagreed on whether every relay must accept, whether a vote call waits for the disk, whether `failed` is final, and
on cancelling after `commit_at`. OpenAPI omitted `/metrics`, and the scope `control` for events and an own vote.

**Cause.** An exception was stated on one page, and the rule without it on another.

**Fix.** Each rule now names its exception. OpenAPI has the three missing facts.

**Cost.** None.

**Test.** The API's tests compare docs/reference/openapi.json with the served document. No test covers the prose.
