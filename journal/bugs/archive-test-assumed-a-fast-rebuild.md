# The archive's outage test assumed a fast rebuild

**Found by** a model, in a run of the whole test suite on an overloaded machine.

**Symptom.** `TestArchiveReplacesLocalHistory` waited in vain for a rebuilt gateway's first height to exceed 193. Its checkpoint was at 198.

**Cause.** The test was wrong. A node deletes no block above its checkpoint, and the test took for granted that two segments below it are left when the
archive stops. The slow rebuild had left one.

**Fix.** The test checks that premise, and rebuilds the gateway again if it does not hold. Its assertions and limits are unchanged.
