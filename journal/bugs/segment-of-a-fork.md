# A fork's segment replaced the last copy of a block

Suspected by a model, and reproduced in a package test and with real processes.

**How it showed.** A network that is cloned from copies of its directories, or restored from old ones, seals other results under the
same genesis. Its `config.json` names the same archive, so its segments have the same names. A node that found such a segment deleted
its own blocks, and then served those of the fork. If the fork had other members, the node overwrote the segment instead, although the
fork's nodes may have deleted their copies. With real processes, a restored copy of a network gave up its first 832 heights, and its
audit failed at the next one. With the fix, that audit passes.

**Cause.** A block that differed from the local one was accepted if its seal and evidence were valid, because nodes store different
evidence. The results were never compared. Any other block counted as damage, which a node repairs.

**Fix.** A valid seal of another result is neither a copy nor repairable. The node keeps its blocks and the segment, and reports a
failure until an operator removes the segment. An attacker cannot cause that, because it takes a second seal of one height.

**Not affected.** A wrong or stale state cannot damage an archive. A node uploads only blocks that match their seals, replaces only a
segment that fails its verification, and writes atomically. Whoever has the credentials can destroy an archive, as the manual says.

**Limit.** A node that no longer has a height, or never had it, has nothing to compare, and must [link the segment](fork-accepted-without-an-own-copy.md).
[Readiness](ready-with-a-forked-archive.md) and [replay](replay-from-a-forked-archive.md) needed further fixes.

**Test.** `TestSegmentOfAForkIsNeitherOverwrittenNorTakenForACopy`.

**Cost.** A block whose evidence differs from the local one is decoded twice when its segment is verified.
