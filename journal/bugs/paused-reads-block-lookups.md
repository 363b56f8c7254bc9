# Long past reads still blocked other requests in two cases

**Found by** a model tester, who read the fix of [B105](past-reads-take-all-time.md).

**Symptom.** `GetReceipt` waited until one of its own address's long past reads ended. With past reads from more than 64 addresses, every request of their class waited for whole reads again.

**Cause.** Paused work keeps its address's slot, and a long read from the archive renews its lease at each step. Beyond 64 paused works for each slot of the pool, work stopped yielding, to bound the memory of unfinished responses.

**Fix.** `GetReceipt` has slots of its own for each address, within the same pool and share of time. `Read` always pauses, because the quota of queries already covers its answers. A page that may not pause ends at its next possible row, as it does after 2 s.

**Test.** `TestReceiptLookupDoesNotWaitForPastReadsToEnd`, `TestWorkLearnsThatItsPauseIsRefused`.

**Cost.** Pages are shorter while the limit on paused work is reached.

**Remains.** An address's other calls, such as `GetTransaction`, still wait for its own long reads. At the limit, an event stream keeps its slot for one response, and a page until it can end.
