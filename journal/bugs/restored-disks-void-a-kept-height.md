# Restored disks voided a batch of a kept and sealed height

**Found by** a model, by reading [the fix for sealed voids](restored-disks-seal-an-empty-height-twice.md). The system simulator reproduced it. It was not run on real processes.

**How it showed.** A quorum attested that a batch was missing, but only one node collected the votes, and it was cut off before its proposal arrived. The batch
reappeared, and the others kept and sealed its height. They and the executors were then restored from copies just older than the keep's block. The first node
returned and proposed its certified void, which was finalized although the height had a seal.

**Cause.** A node that has attested a batch votes for the seal only because the chain has kept the height. That vote waited until executors and verifiers had synced
the result's block and its voids, but not the block of the keep. The verifiers thus knew nothing newer than the copies, and the restored nodes resumed.
They attest no drawn batch again, but a void that is already certified needs no further attestation.

**Fix.** The vote at a kept height also waits until executors and verifiers have synced the block of the keep. Restored nodes then learn that their chain is
old, and wait for the recovery procedure, which takes the keep from the executors.

Rejected, by reasoning: refusing proposals that void a drawn batch. Nodes would disagree on the validity of a block, depending on when they started.

**Test.** `system.TestRestoredDisksForgetNoSealedKeep`. Without the fix, the void is finalized in 5 of 6 seeds, and the nodes resume in the sixth. With it, 20 seeds pass.

**Cost.** The seal of a kept height waits for the executors' next offer of their tip, which comes every 400 ms while sealing stalls. Heights are kept only after
split attestations, or after more than f consensus nodes lost their disks. Other heights are unaffected.
