# A consensus node that was far behind in seals counted as present

**Found by** an independent model tester, on real processes.

**How it showed.** A consensus node returned with its disk after 9,000 heights. It cast no seal vote while it fetched their records, but its peers
did not name it in `remint_absent_node`, and reported `remint_ready` as 1. Its own `/servingz` failed, as it should.

**Cause.** Its heartbeat claimed that it voted once it had the blocks and abstained from nothing. A node signs only up to 256 heights above its own seal.

**Fix.** A node does not claim to vote while its seal is more than 256 heights below the one that its tip records. The diagnosis and a change of members use the same claim.

**Test.** `system.TestNodeFarBehindInSealsIsAbsent` fails without the fix.

**Cost.** A change of members counts such a node as abstaining, and so may wait for it.
