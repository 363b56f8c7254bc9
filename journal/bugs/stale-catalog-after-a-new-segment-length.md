# A gateway kept its catalog after the length of segments had changed

Suspected by a model while fixing the archive's index, and reproduced in a package test. Only a development network can set
`segment_heights`.

**How it showed.** Two gateways shared an archive, and both got shorter segments. The second one answered every lookup of old history
with an error, for good.

**Cause.** The catalog has the digests of index objects by segment number. At its start the gateway found all objects listed, because the
first one had stored them, and so never computed the digests of the new numbers. Nothing repairs a digest that is absent.

**Fix.** The index records the heights of segment 0. If they differ at a start, it deletes the catalog and indexes the archive again.
A store without that record is taken to be current.

**Test.** `TestArchiveWithShorterSegmentsIsIndexedAgain`.

**Cost.** One small write at each start.
