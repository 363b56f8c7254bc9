# The halt of a recovery does not grow with the chain (refuted)

**Found by** a model, as a lead: `--intact-nodes 0` on a chain of 116,000 heights halted sealing for about 4 minutes.

**Cause.** An emptied consensus node fetches the executors' blocks, and verifies the seal record of each, before it votes for a new seal.

**The bound.** An executor's copy of the chain keeps 100,000 sealed heights and at most 1,024 more, and it serves at most 600 earlier blocks from its history. The consensus nodes skip
what is older. The observed chain was therefore already past the limit. The time per height still grows with the size of its block and its evidence, which was not measured.

**The run.** The simulator ran the procedure with both retention periods lowered to 640 heights, and the executors' interval between deletions to 64. The times include at least 5 s of pauses in the test.

| Sealed heights | Blocks that one node fetched | Seconds until 4 and 7 nodes were ready |
|---|---|---|
| 300 | 300 | 8.2 and 10.3 |
| 1,500 | 1,269 | 8.2 and 9.7 |
| 6,000 | 1,289 | 8.1 and 9.6 |
| 24,000 | 1,305 | 8.3 and 10.7 |

No node fetched more seal records than blocks. The simulator uses fake signatures, so the counts show the bound, and the times do not predict real ones.

**Not changed.** Skipping more records would shorten the halt, but no consensus node could then serve them to a lagging executor or gateway.
`system.TestProcedureSkipsTheBlocksThatNoExecutorHas` covers the skip.
