# A new archive got blocks but no index

**Found by** an independent model tester.

**Symptom.** After its `archive` setting changed, a gateway filled the new archive with blocks, and was ready. Old receipts, reads and
histories failed for ever.

**Cause.** The gateway's catalog said that it had stored each index object, and was never compared with the archive.

**Fix.** After each start, the gateway lists the index objects and computes the missing ones again. It does the same for an object that a
lookup finds missing or altered, which needed an operator before. Tying the catalog to the setting was rejected, because a replaced
volume or bucket keeps its name, and a moved archive would be verified again without need.

**Test.** `TestIndexObjectsAreStoredAgain`.

**Cost.** Two listings of the archive per level of its index at each start, in the background.
