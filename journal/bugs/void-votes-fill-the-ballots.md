# Void votes of later heights excluded the one that sealing needed

**Found by** an independent model tester, with a partition of 30 s, f consensus nodes down and none faulty.

**How it showed.** One consensus node could reach no holder, and voted to void over 256 batches, the lowest height's last. After the
partition, sealing never resumed, and restarts did not help.

**Cause.** One peer's votes may open 256 ballots. The other nodes dropped the vote of the lowest height, so they saw no split there
and voted for no keep. Only a keep releases the attesting node, which every quorum needed, and only a seal frees ballots.

**Fix.** The bound does not apply to the lowest unsealed height, whose ballots `MaxBlockBatches` bounds. Each node repeats its votes
every second, so each height gets its votes once it is the lowest. Convictions are exempt too: a node must see f+1 votes to join one, and
the sizes of the roles bound their number.

Evicting the ballots of the highest heights was rejected by reasoning. A ballot also holds other nodes' votes, so that needs an
account per vote, and it gains nothing, since keeps are decided for one height at a time.

The other bounds of the package were read for the same mistake. Waiting sums, offers, searches and challenges are freed by time or by
their own verification, and their senders repeat them. `MaxVoids` already had a reserve for the lowest height.

**Tests.** `sealing.TestVoidVotesOfLaterHeightsDoNotExcludeThoseOfTheLowest`, `sealing.TestVoidVotesDoNotExcludeConvictions` and
`sealing.TestBallotsOfOnePeerAreBounded`.

**Cost.** Faulty nodes can open about 1,600 further ballots in all on the reference network, beside their 5,376.
