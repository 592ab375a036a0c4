# The page took an incomplete search for the absence of other orders

**Found by.** Reading, after the [first fixes](page-opens-other-terms-or-a-second-order.md) of that search.

**Symptom.** At a refilling centre, an order opened with no warning of a cancelled or switched one with its text. **Repeat** gave no warning either if the lookup of its key failed.

**Cause.** The search ignored a list's `incomplete`, since any two silent stations of the fleet set it. A repeat searched only after `not_found` or a refused decision.

**Fix.** A list with `action` and `member` is complete if that member's reports are current, its refill has ended, and none of its decisions lacks a spec. The page needs a tick if the list of the
group's first or last member is incomplete. A repeat searches unless the lookup has shown its decision.

| Option | Result |
|---|---|
| A tick for any incomplete list | Two dead stations anywhere would put one on every order |
| The new rule for every list with `member` | A member's history would pass for whole without the NO-GO decisions whose proposal it missed, which only the silent stations hold |

**Cost.** In a new fleet of 8 real stations, the centre's history was complete 0.6 to 0.9 s after the nodes were ready (6 starts), and an order needs the tick until then. After a failed lookup, a repeat can name its own decision as another order. An order that shares neither of those two members can still be missed during a refill.

**Tests.** `TestPageTakesNoIncompleteListOfAMemberForAnAbsenceOfOtherOrders`, `TestPageSearchesBeforeARepeatIfTheLookupOfItsKeyFails`, `TestSearchForAMembersOrdersNeedsOnlyThatMembersReports`.
