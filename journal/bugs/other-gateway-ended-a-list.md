# Any gateway could end a list after an empty page of the preferred one

**Found by** an independent model tester, in [the fix of endless empty pages](unchecked-pages-and-amounts.md).

**How it showed.** A sponsor's history began with an empty page on the honest, preferred gateway. A second gateway answered with the end of the list, and the SDK returned 0 rows instead of 1.

**Cause.** The comparison of an empty page chose the answer with rows, the end or the furthest cursor, which is also the one that omits the most.

**Fix.** In both clients a better answer now only makes the call read on from the first gateway, until that has rows, the end or as far a cursor. The other answer is used
if the first gateway fails, as in any failover, or after 1,024 empty pages in a row. After half of the call's timeout, it returns the first gateway's latest cursor. A first version
read until the timeout, and a model tester's slow but honest gateway then failed every call (`TestSlowGatewayReturnsItsCursorBeforeTheDeadline`, and its counterpart in the SDK).

The first version returned the `indexedHeight` of the last page that it read. Another model tester showed that it then covered a payment that the first page lacked, with honest
gateways. It now returns the lowest (`TestMergedPagesHaveTheirLowestIndexedHeight`, and its counterpart in the SDK).

Two options were only reasoned about. A minimum progress for each page cannot be checked, because an honest page also ends on a timer. An error after 1,024 pages would
let a gateway with endless empty pages block every list.

**What stayed open.** Past that limit another gateway could still omit rows, and a gateway with slow, endless empty pages could keep a list from ending. Neither could be told
from an honest gateway, because no seal covered the completeness of a list.

**Final fix.** [Counters in the state](../counters.md) prove it, and a page before the end must pass a proven row. The comparison, its timers and the tests above are deleted.

**Tests.** `TestEmptyPageOfAHistoryWithRowsIsRejectedAtOnce`, `TestHistoriesAndInventoriesAreComplete` and `sdk/test/completeness.test.ts`.
