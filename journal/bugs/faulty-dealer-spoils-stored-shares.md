# A faulty dealer replaced a restarted node's copies of the key shares

**Found by** a model that read the resharing ([copies of the encrypted key shares](../share-copies.md)), and reproduced by another in the simulator.

**Symptom.** A consensus node restarted between its confirmation of a resharing and the next epoch. One faulty dealer then sent it a second deal
with the same commitments, in which only that node's value was valid. The node overwrote its table of encrypted shares, and was ready in the next epoch
although it could restore no other member's share.

**Cause.** The table was stored as soon as the node had computed an outcome, under the ID of the change, which does not cover the ciphertexts.

**Fix.** A node stores the table only once the holders have confirmed the same deals. One that misses the confirmations gets each entry from
its holder in the next epoch, as an absent node does. Its own share is still synced before it confirms. Keeping the first table was rejected, because
the dealer can also send the bad deal before the restart.

**Two related suspicions** are no bugs. With `--absent`, every correct holder that is not declared absent confirms, so a quorum has valid shares while absent and
Byzantine nodes together are at most f. A faulty member that never confirms is named by `show`, and a proposal in which it leaves does not wait for
it (`TestOperatorsCanRemoveTheHoldersThatBlockAResharing`). The manual now says so.

**Test.** `TestDealAfterARestartReplacesNoConfirmedShares`, which failed before.

**Cost.** None on the path of a transaction.
