# One selector for all choices of a peer

This entry was written afterwards, from the commits 69d736e, 397838d and ea4be51. Their author's measurements were not kept.

## Problem

Seven places had their own logic for a peer's health. The router had medians, failure counts, penalties and site estimates, and took over 300 ms to leave a dead author. Assemblers followed site
labels. Each stream of a client found out by itself that its gateway was cut off, which took 4 s.

## Decision

Package `selector` has one latency average with its deviation, a count of open requests, an ejection with backoff, and a hedge budget. It has no clock or I/O, so nodes and the Go client share it.

| Choice | Alternative | Reason (not measured) |
|---|---|---|
| The cost is the latency times the open requests | Latency alone | A peer that stops answering loses its traffic before any timeout. |
| A success does not reset the backoff | A reset | A faulty peer gains nothing by alternating. |
| An author replies at the certificate | A reply at acceptance | One timeout covers the author and its cluster. |
| Only the time to the block ranks authors | The time to the reply | A reply proves nothing. |
| Assemblers by reported round trips | Site labels | It works for any number of sites, and with wrong labels. |
| A client moves once another gateway confirms its suspicion | Moving at a timeout | A stalled ledger gets no copies. |

[The ablation](ablation.md#peer-selection) has each mechanism's gain in the model, and [the second reading](scheduler-reading.md#left-open) one open weakness.
