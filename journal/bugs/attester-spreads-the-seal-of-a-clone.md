# A node that had attested a void passed on a clone's seal

Found by a model tester, in a package test. A model's review proposed the fix.

**How it showed.** Three of four nodes had certified a void. A faulty one gave an attester the seal of a clone while the block was live.
After the 5 s, both counted as holders, and an honest voter took that seal.

**Cause.** Holders count towards the quorum for an old seal, but a holder could also be an attester, so that quorum did not exclude a void.

**Fix.** `acceptsOneSender` is false while the node has an undecided attestation at or below the height. An attester therefore becomes a holder only
through a quorum, a keep or the chain.

**Test.** `sealing.TestMisledNodeSpreadsNoOldSealOfAClone`, which was an expected failure. Its set-up required that the attester be misled, and now requires the opposite.

**Cost.** A node that has attested a batch which the others then seal waits for a quorum of votes, or for the block with that seal.
