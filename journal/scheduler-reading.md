# A second reading of scheduling, admission and peer selection

Someone who wrote none of it read [the scheduler](executor-aggregation.md), [admission](admission.md) and [the selector](peer-selection.md) against I1 to I20.

## The escape bound holds (reasoned)

Colluding executors can now choose the demoted set, which consensus nodes chose before. It still has at most f verifiers and is fixed in the block before the draw. The stages
for each size assume that only honest verifiers are demoted. Consensus nodes check the draw, every chunk's stage and the sums themselves. So I9 does not depend on who aggregates.

## Defects, each with a test

| Who | Could do what | Fix |
|---|---|---|
| f verifiers with the digests of one executor | Approve unasked chunks at the draw. That reached the median at once, and caused 164 ejections of 51 honest verifiers at 4 executors. | Only planned approvals count. |
| f verifiers | Withhold approvals from f executors each, too few for a demotion. No executor had a whole sample, and suppliers did not push the hedges that only one needed. | A late hedge runs for one executor's request, in idle time. |
| Three consensus nodes | Drop every challenge of their heights | It goes to f+1 nodes after 1 s. |
| One executor | Spend the hedge budget of all at every verifier | One budget for each |
| One client | Fill a gateway's limit with transactions that wait for credit or a contended key | Clients below their share may exceed the limit. |
| Clients that send copies to one gateway | Multiply its measured wait | Four copies hold no slot. |
| A dead machine | Get its verifiers the ejection of 16 s, if they missed a check before they counted as silent | It takes a report during the missed check. |

The second row refutes the guess that any one of seven executors with a verifier's approval can seal. In the model of A at 25,000 tx/s for 5 s, with 181 `verifier:selective`, 44% were refused before.
Now none are, and the p99 is 1,284 ms. But that takes 37 checks per transaction, and **the wait was still rising** at the end. Executors that forward approvals to each other would need no extra checks
(reasoned only). The p99 of an outage of verifiers is unchanged: 914 and 813 ms before, 897 and 810 after. For the last row, the model of R with three copies at each gateway went from a p99 of 4,526 ms to 431.

## Left open

- Three executors that withhold pushes got f honest verifiers demoted in the model of R, because a missing push becomes the verifier's miss. The p99 was 678 ms.
  In the model of A (6 s, one seed), no single role of [the Byzantine mix](byzantine-mix.md) causes a refusal. But these executors cause 11% together with its verifiers, and 23% with its collectors and consensus nodes.
- A supplier that omits one push in nine is never ejected (reasoned).
- An approval that is sent before the draw backdates it, and delays that result's hedges by as much (reasoned).
- A gateway ranks authors by distance first. If all its nearest are faulty, they can raise their own timeouts step by step (reasoned).
- A verifier no longer hears of seals. After it loses its disk, an executor can make it repeat its planned checks of 256 heights, once (reasoned).

## The replaced tests

| Change | Verdict |
|---|---|
| The general backlog had 55 busy verifiers instead of 50, and the case of a mostly silent small sample was gone | Weaker. Both are restored, with their old limits. |
| `testTimeout` rose from 60 to 70 s | It served one wait of 64 s. That is now two waits, and the limit is 60 s again. |
| Slow acknowledgements: only the last of four blocks was checked for direct pushes | Weaker, and it hid a defect: one late heartbeat cost a verifier its routes through workers. That now takes 400 ms more, and all four are checked. |
| Late verifiers are demoted, and there are no declines, substitutes or takeovers | These follow the design. |
| Replayed pushes do not delay new ones | No longer promised for planned checks: the last open point. |
