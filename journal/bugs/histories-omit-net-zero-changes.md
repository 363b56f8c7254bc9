# Histories omitted changes that a chunk undid

**Found by** independent model testers, under plain load with small amounts.

**Symptoms.** An account's full history lacked sales that paid it. An item's history lacked sales and transfers. Under rules
versions 1 and 2, a creator's history lacked every royalty.

**Cause.** Both histories found their chunks through the postings of state writes, and a chunk writes no record that it leaves as it
was. The events of old resales also had no creator or royalty, so the filter rejected them. They took their seller from the item's write,
so they had seller 0 and price 0 without one.

**Fix.** An account that earns in a chunk and ends it unchanged has also paid there, so it is a sender or a sponsor, and those have
postings. The query now reads that whole chunk instead of starting at the account's own transaction, which corrects stored indexes without
a repair. Items get a new table, with the chunks that changed and restored them. Old resales take their royalty from the drop, and
their listing from the chunk's last one if the item is unchanged.

Version 3 of the index records the heights that lack the new table, and adds it in the background. Until then an item's history ends
there with an error. In the external archive, the table has its own `supplement-L` objects. Rebuilding the whole index was rejected: old
receipts would be unavailable meanwhile, and for ever where blocks are pruned. Adding the table to the `index-L` objects was rejected
because gateways that share an archive would invalidate each other's digests for days.

**Tests.** `TestListsEqualAFilterOfAllEvents` compares every list with a model of the event stream, also after a snapshot and pruning.
`index/repair_test.go` upgrades local, pruned and archived postings.

**Cost.** One search of a chunk's writes per item operation, and twice as many index objects in the archive, most of them empty. An
upgraded gateway reads its blocks and its archive once more. Without an archive, the history of an item that was minted at a height
pruned before the upgrade ends with an error. A segment with an old resale of an unchanged item gets other `index-0` bytes, so a gateway of an
earlier release that shares the archive fails its lookups there until it is upgraded.
