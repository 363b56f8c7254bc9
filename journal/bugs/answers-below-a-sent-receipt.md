# Three kinds of request were answered from below a sent receipt

**Found by** a model that compared the manual with `internal/README.md`. The lists were found while fixing the other two.

**Symptom.** The manual promises that a gateway answers no lookup from below a receipt that it has sent. A client that did not compare heights
could nevertheless miss its own transaction, while the gateway's disk was slow.

| Request | Cause | Fix |
|---|---|---|
| `ProveLatest` with `min_height` | It waited only for that height, although the receipt may have gone to another process of the same user. | It waits like any other lookup. |
| `GetStatus` | It must describe a gateway that cannot commit, so after 500 ms it reported the committed seal, as ready. | It reports the seal of the receipt, and is not ready. |
| Every list | After 300 ms it answered from the lagging index. Only `indexedHeight` showed that. | It fails with `unavailable`. |

Failing `GetStatus` was rejected, because an operator needs it most when a disk hangs.

**Tests.** `TestReadFailsWhileTheCommitOfAnEarlyReceiptIsOverdue`, `TestStatusIncludesAReceiptWhoseCommitIsOverdue` and `TestListFailsWhileTheIndexLacksAReceipt`.

**Cost.** A read with `min_height` can wait for a commit, which normally takes a few milliseconds. This was not timed. A gateway whose index lags by more
than 300 ms answers no list, and clients then ask another one.
