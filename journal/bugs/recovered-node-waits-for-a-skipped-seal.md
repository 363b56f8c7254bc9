# After a recovery, a node waited for a seal record that its peers had skipped

**Found by** a model, while fixing [a second launch](emptied-network-launched-again.md), which changed the simulator's random numbers.

**How it showed.** In one seed of `system.TestProcedureResumesAfterEachExecutorWasEmptied`, one of four consensus nodes stayed at sealed height 0
after `--intact-nodes 0`. Another abstained a little longer than the rest, so sealing stopped for good.

**Cause.** That node had taken the blocks from height 1 from an executor, and the others from height 138. It needed the record of height 1. Its peers
claimed later seals, so it asked only them, and they answered from 138. It asked the executors only while no peer claimed a seal.

**Fix.** While its sealed height stalls, a node sends half of its requests to the executors, whatever the peers claim. Skipping to the peers' record was
rejected: the node would then serve blocks without their records, and the next emptied node could wait in the same way.

**Test.** `sealing.TestCatchUpAsksExecutorsForARecordThatThePeersHaveSkipped`.

**Cost.** A stalled node that asks an executor without the record loses 300 ms.
