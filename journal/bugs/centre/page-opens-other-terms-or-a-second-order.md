# The page retried on other terms, and opened a second order with no warning

**Found by.** An independent model's test of 5ae720cf, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| After a reload, Retry turned an order for a fixed time, at 0.1% and with 120 s to cancel, into an immediate one at 2% | It filled in only the text, the group and the skew | It takes every term from the decision. A fixed time that has passed becomes the same lead time |
| A new action with the text of a cancelled one, a retry after another order had switched, and an order that another browser opened during the review all switched with no warning | One search at the review, only for orders in progress, gave a line of text | `related.js` searches at the review and again at the confirmation. Each order that it finds, and a search that fails, needs a tick |
| "ΚΛΕΙΣΕ ΔΙΑΚΟΠΤΗΣ 3" did not match its lower case | JavaScript lowers a final Σ to ς, and Go to σ. The page had two such functions | The centre compares the texts, through the list's parameter `action`. The page's one function lowers each character by itself |
| A typed group was replaced, and a chosen one wiped | The page inferred whose group it was from its content | It records for which text it has filled the group in |
| A note of 85 Cyrillic letters was refused while the time to cancel ran | The field counted characters | It stops at 120 bytes |
| The loser of two retries, pressing again, got "It may have opened a decision" | Any conflict of a reused key counted as unanswered | Only a conflict about the key does |
| 99.9% for a text that the members lack; a text reversed by U+202E; "Test" still ticked; a filter in another letter case refused | | Each is fixed directly |

**Why a parameter.** A station has about 500 decisions an hour, so a page of its newest 100 covers 12 minutes. With the filter, one page searches 10,000.

**What remains.** The search is the centre's, so two confirmations within the delay of the reports, at two centres, both open. The controllers' interlocks then refuse one.
Ended orders are searched at two members only. A decision does not hold its priority, so a retry keeps the form's.

**Cost.** Four list requests before each opening from the page, and one round if the latest order with that text is a NO-GO.

**Tests.** `page_opening_test.go`. `TestPageTakesAClockTimeAndWarnsOfAnotherOperatorsDecision` and `TestPageKeepsTheKeyOfARefusedRequest` now tick the warning, and the fixture's faults spare the new search, which has its own test.
