# controller.yaml dropped some of its text

**Found by.** An independent model's reading of 5ae720cf.

**Symptom.** An empty `ca_file` or `api` and a timeout of zero took their defaults, and a third document after an empty one was ignored.

**Cause.** Only nested keys were tested for a value, and only the second document for text.

**Fix.** Each is refused, with its key and line.

**Test.** `TestInputThatWouldBeDroppedIsRefused`.
