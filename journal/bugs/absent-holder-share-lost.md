# Restores in turn lost the key share of an absent node

**Found by** an independent model tester.

**Symptom.** A consensus node was declared absent in a resharing. The other consensus nodes and the executors were then restored from their backups, each while ready.
The absent node returned, got no share, and counted against f until another resharing. The seal key survived.

**Cause.** A restored node took each encrypted share only from its holder, because nobody else can check it. So every restore removed one copy of the absent node's share.

**Fix.** Members relay the copies that a peer lacks, one in each update. The peer stores a copy once f+1 members have sent the same one, which includes an honest one.
The holder's own copy takes precedence if both arrive together. Taking one relay was rejected, because a faulty node could then fill every entry.

**Test.** `TestRestoresInTurnKeepTheShareOfAnAbsentHolder`, with a member that relays wrong copies.

**Cost.** One optional field in the members' update, in peer protocol 5. Readiness does not wait for the relays, which take a few ticks of 250 ms for each absent node.
