# `--intact-nodes 0` never resumed after the executors had been emptied

**Found by** an independent model tester.

**How it showed.** The executors were emptied one at a time, each when all nodes were ready. Fewer than 300 heights later every consensus node
lost its data. The documented recovery then waited for ever.

**Cause.** A consensus node needs the last 300 blocks, to refuse a batch that was ordered before. It takes them from the executors' copies of
the chain, and an emptied executor's copy begins at the height of its return. Each executor had the older blocks, but only in its archive of sealed blocks.

**Fix.** When a requested height lies in a gap of the copy, the executor prepends up to 600 sealed blocks from its disk to the reply. Their hashes
lead to the finalization that ends the reply, so the consensus node verifies them as before. Nothing new is stored, and a disk that
already has a gap works too. Keeping an executor unready for 300 heights was rejected: that takes over a minute on an idle network, and repairs no existing gap.

**Tests.** `chaincopy.TestEmptiedExecutorServesTheSealedBlocksBelowItsCopy`, and `system.TestProcedureResumesAfterEachExecutorWasEmptied` in the simulator.

**Cost.** Up to 600 reads for a request, which only a recovery sends. A reply stays within 12 MiB, so the 300 blocks may average 40 kB. They have about 3 kB.
