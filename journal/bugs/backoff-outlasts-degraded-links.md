# The backoff outlasted degraded links

**Found by** a model tester, on real processes.

**How it showed.** For minutes the consensus nodes exchanged votes but finalized nothing, through a partition with changing sides or links that lost large
packets. After the repair, ordering stayed stopped for up to a minute.

**Cause.** The timeouts had grown to a minute, and only a finalization or a restarted peer reset them. The transport had dropped the proposal
for the unreachable nodes, so all waited for the running timer.

**Fix.** When a node has a quorum of links again, its backoff falls to a second, and its timers start again. It keeps that second in case the links are also slow.
Faulty nodes alone cannot cause this. A node also repeats its votes and requests during a backoff, and not only after it.
A leader whose proposal was dropped for more than f nodes has itself seen a partition, so it soon resigns. Otherwise the block is attested and fetched.

**Alternatives,** only reasoned about. Repeating proposals would congest a leader that is slow because of its bandwidth. A lower limit of the backoff would stop such a network for good.

**Test.** `consensus.TestOrderingResumesSoonAfterDegradedLinksAndAPartition`, which failed with 24 of 40 seeds before the fix and with none after it.

**Cost.** Each node reads the state of its links four times a second.
