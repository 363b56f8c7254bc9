# devnet did not resume after a node had left

**Found by:** An independent model tester.

**How it showed:** After the manual's step that destroys a leaving node's directory, `remint devnet` failed.

**Cause:** It started every node of `cluster.json`.

**Fix:** It skips a node that has no directory and is no member of the epoch that another node has saved. A member's missing directory remains an error.

**Test:** `TestDevnetResumesWithoutTheDirectoryOfANodeThatLeft`.

**Cost:** None measured. It is not on the path of a transaction.
