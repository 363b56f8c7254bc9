# The search for an expiry stopped at a pruned height

**Found by** an independent model tester, in the fix that reads an evicted nonce at the time of its expiry. It showed against a test gateway; the
script for a real network did not get its gateway to prune in time.

**Symptom.** A wallet command that was repeated a day later could not decide about its earlier transaction, although the gateway still had the height
of the expiry.

**Cause.** `findLastHeight` steps back by distances that double. A step could pass the gateway's first height, and that error ended the search.

**Fix.** The search continues above a height without a seal. Its result still needs the seals on both sides of the expiry: a gateway could otherwise
hide heights until the nonce is evicted, and the command would pay twice.

**Test.** `TestExpirySearchContinuesAbovePrunedHeights`.

**Cost.** A search that must fail makes a logarithmic number of further requests.
