# No snapshot was served behind a full window

Suspected by a model while fixing snapshots under slow seals. Measured in a package, and reproduced with processes of a slowed build.

**How it showed.** While sealing is halted, an executor proves pages with its unsealed writes reversed. It reversed and reapplied them
for every 64 pages, under the write lock. With 6,000,000 entries, that took 1.0 to 2.8 s for 25,600 unsealed transactions, and 6.9 to
7.7 s for 256,000 (4 threads, on a machine with a load average of 250). A request waits for only 3 s.

With a sleep of 3 s added to each direction, an emptied executor got no page and abandoned its snapshot. It then replayed, which on
an old ledger takes far longer.

**Cause.** Every answer cost a whole reversal, so the retries failed like the first request.

**Fix.** The trie stays reversed until a read, an execution, a capture or a page of a later seal needs it otherwise. The first
requests may still time out, but their retries cost only their proofs. The slowed build then fetched 500,000 entries in 14 s.

Rejected: longer timeouts, which keep the cost of each 64 pages, and a second trie of the sealed state, which costs every block.

**Limit.** While execution continues far ahead of the seals, each group of pages still costs a reversal, and delays execution.
That delay grows only with the executor's lead over the seals. A requester whose pages time out [waits longer](snapshot-pages-always-time-out.md) the next time.

**Other runs.** With 6,000,000 entries, caches of 64 MiB and sealing halted, an executor and a gateway fetched a snapshot while one source
was killed, another paused and the executor itself killed midway. Both became ready, and sealing resumed. That run had no full window.

**Test.** `TestUnsealedWritesAreReversedOnceDuringAHalt`.

**Cost.** One comparison for each access to the trie. The first execution after such pages reapplies the writes.
