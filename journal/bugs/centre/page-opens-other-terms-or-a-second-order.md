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

## A second model's test of the fix

On real processes, every case above passed but the first. These failed, and are fixed. The tests are in `page_related_test.go`.

| Symptom | Cause | Fix |
|---|---|---|
| The retry of an order for a fixed time was `infeasible` 20 s later. With earliest execution, its predicted GO fell from 99.99% to 94% | The retry took `vote_by` for the requested `vote_time`, but a plan puts it as late as it can. The scripted station had returned an early one | The form keeps its own time to vote if that fits. The test now has a late `vote_by` |
| An order that was ticked while in progress, and cancelled before the confirmation, was overridden with no word of the cancellation | The tick was for the order's ID | It lapses at a cancellation |
| A retry did not name an older order that had switched, or been cancelled, after the retried attempt was opened | "Since" compared IDs, and only the newest order was checked for a cancellation | It compares the time of execution, and takes the newest cancellation that no switch has followed |
| **Repeat** of a lost request switched a second time, after another browser's order had | A repeat made no search | It searches if the centre has no decision with its key, or only a refused one |
| A group that was picked on the map, or typed without Enter, was replaced or extended by the catalogue's. Picking an action for any group emptied it | Only **Add to group** marked it as the operator's | All three keep it |
| U+200F still reversed two numbers | The list had only overrides and isolates | Every `Bidi_Control` is marked |

Two gaps of the search were [closed later](page-search-ignores-incomplete-list.md).
