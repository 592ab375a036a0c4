# The page took a proxy's error for a refusal

- **Found by** an independent model's test of f96d07f's page behind nginx.
- **Symptom.** After a 504 with the proxy's own JSON body, confirming again switched twice.
- **Cause.** Any JSON error counted as a refusal unless its code was `timeout` or `internal`, and a refusal frees the key.
- **Fix.** A refusal needs one of the API's codes with that code's status, and a success needs a field of the expected answer. Anything else is no answer. A proxy that sends an exact pair, such as 503 with `unavailable`, still looks like the centre.
- **Cost.** None known; unmeasured.
- **Test.** `TestPageTakesNoResponseOfAProxyForARefusal`.
