# Gateway: pacing, failover, admission and the index

## Problem

A gateway must get 25,000 tx/s ordered through collectors of which a third may be faulty, without
adding wait, without more than about 400 batches/s over all gateways, and without refusing a load
step that the network can carry.

Figures marked *scripted* come from `go test -v ./internal/role/gateway/routing`: virtual time, 40
clusters of 7 in three regions, and a scripted pipeline in which a transaction sent once waits about
660 ms. *Model* figures come from the FIFO model in the tests of `admission`. *Devnet* figures are
single runs of the `small` profile with an emulated 80 ms round trip, on a shared 32-core machine at a
load average of 60 to 110. They show behaviour, not capacity.

## Pacing

The first version sent a partial request at most every 20 ms. That is 50 requests/s per gateway, so
it passes 400/s beyond 8 gateways (reasoned: 800/s with 16).

| Option | Result |
|---|---|
| A configured gateway count | Reasoned. Gateways are anonymous and any number may run. |
| Feedback on the observed batch rate | Reasoned. All gateways scale alike, so unequal intervals never converge. |
| **Fill to the network's tx/s divided by 400, within 20 to 50 ms** | Scripted, at 25,000 tx/s: 196, 209, 393 and 471 batches/s with 1, 4, 8 and 16 gateways. p99 654, 666, 668 and 684 ms. |

The rate comes from block headers. Measured over 1 s it lagged a step and gave 509 batches/s with 16
gateways, so it is measured over 250 ms. A floor of 10 ms would save up to 10 ms with 4 gateways and
double their certificates. That trade was not measured.

## Failover

A fixed timeout cannot tell a faulty author from a stalled leader, and in a stall it would resubmit
everything. A request is therefore late only when a newer one has overtaken it. Scripted, at 3,000 tx/s:

| Fault | p99 | Transactions batched again |
|---|---|---|
| Half of the active authors lose power | 882 ms | 3.2% |
| Ordering stalls for 3 s | 3.6 s | 1.7% |
| 36% of collectors reply and then drop: first 10 s, next 10 s | 1,334 and 704 ms | 16% and 0.4% |
| The same share order a batch without the transactions | 2,592 and 704 ms | 20% and 0 |
| Every cluster's first member drops | 11.8 s | 122% |

The last row is the weak case. With no request that succeeds there is no evidence, so only one
request per timeout is retried.

Two first choices were wrong:

- **Counting refusals and missed probes as failures** (found by reading). Overload, start-up and the
  gateway's own outage hit every cluster at once. Each failure ranks a cluster 50 ms further away for
  5 minutes, which erases the 80 ms between regions. They now only rotate the cluster's member.
- **A grace of half the median plus 150 ms.** On a starved devnet 27% of the transactions were
  resubmitted with no faulty node, which adds load exactly when there is none to spare. The grace now
  also covers the recently observed reordering, up to 750 ms, and a request that was only a little
  late revokes its penalty. Scripted, with 500 ms of jitter and both changes together: resubmissions
  fell from 5.6% to 0.5% and remote routing from 12% to 0. The p99 figures in the table did not change.

Devnet, at 2,000 tx/s for 10 s, with every transaction sealed: p99 1,564 ms while the first member of
both clusters and one executor were killed, and 1,320 ms with 5 of 16 collectors dropping and one of
two gateways lying.

## Admission

A limiter that grows from the current rate would refuse a step from 3,000 to 25,000 tx/s, and a fixed
limit fits only one capacity (both reasoned). The limiter instead admits up to three quarters of the
window until the oldest transaction is 3 s old and the backlog far exceeds the seal rate, and then
limits to 3 s of that rate. Model, with 4 gateways:

- Steps to 25,000 and 100,000 tx/s at 91% of capacity, and a 2 s stall: no refusal.
- At 4 times a capacity of 2,000, 30,000 and 100,000 tx/s: all of the capacity is sealed, and the
  steady wait is at most 3.3 s. The cost is the onset, where the worst wait is 12.0, 8.3 and 3.1 s.

The rule for entering overload has since changed: see [overload.md](overload.md).

## Cost of receipts, reads and the index

Benchmarks on the same machine, at a load average above 75:

| Benchmark | Result |
|---|---|
| `BenchmarkReceipts`, one core | 3.6, 3.6 and 3.7 µs per receipt, protobuf included; 799 bytes |
| `BenchmarkReadValues`, one core, 1M accounts | 9.5, 9.1 and 12.0 µs per proven key |
| `BenchmarkStoreHeights`, 8 cores, 2.56M transactions, one writer | 93,000 tx/s (one run) |
| The same with up to 4 concurrent parts | 130,000 tx/s (one run, under a lower load) |

Every gateway indexes every transaction, so the index does not scale with gateways. Two thirds of
the single writer's time was skip-list insertion. Parts make a flush non-atomic, so a lookup of the
next write scans the store only up to the recorded height. Compaction cost grows with the store, and
runs longer than 30 s were not measured.

On the devnet one gateway answered 25,000 verified reads/s and 1,000 tx/s with 0.82 cores. The read
p99 was 260 ms on that machine, against a target of 100 ms.

## Receipts before the commit

From a seal to its receipts a gateway checked the record's evidence, archived the block and updated the trie, in series.
A receipt needs none of these: only the seal, and the outcome trees that were checked when the parts arrived.

| Option | Result |
|---|---|
| Apply the writes before the seal, with an undo log | Reasoned. Reads would need proofs against an older root (I13), and the evidence check would remain. |
| Build the paths before the seal | Reasoned. They take 3.6 µs per receipt, or under 1 ms per block and gateway. |
| **Send the receipts of executed transactions at the seal, and commit afterwards** (chosen) | Measured below. |

A receipt used to imply that the gateway's state included it, which a client without height checks relies on. So a lookup that
arrives between a receipt and its commit now waits, for at most 500 ms. Skipped transactions are still answered after the
commit, because the index must rule out an executed copy. Receipts lead the state by at most 8 heights, so that a slow disk
still limits admission.

One old and one new gateway shared a network and a client, at 5,000 tx/s with 6,000,000 accounts and a load average near 120:

| | Old | New |
|---|---|---|
| Mean from arrival to receipt | 99.7, 105.5, 98.7, 134.4 ms | 92.4, 97.2, 91.8, 120.1 ms |
| Cores | 0.55, 0.56, 0.59, 0.61 | 0.53, 0.53, 0.56, 0.59 |

The gain equals the stages `replica_seal_to_commit` and `replica_commit`, which grow with the block. The cores include the
index change below. Three earlier runs at 12,000 tx/s and a load average of 160 to 240 gave 347 against 305 ms once, and twice
overloaded the network, with the new gateway slower (2,207 against 2,709 ms, and 3,129 against 3,220 ms).

## CPU per ledger transaction

The guess of 50 to 70 µs per transaction, clients or not, divided all of a gateway's CPU by the ledger's rate. A profile of a
gateway on an 8-core test machine, at about 13,000 executed tx/s, gives about 27 µs for the replica and the index.
The rate was measured over a slightly different interval, so the figures are rough:

| Work | µs per transaction |
|---|---|
| Trie update | 9.5 |
| Evidence, about one pairing per chunk | 6 |
| Archive, mostly the kernel's copy into new pages | 4 |
| Checking the parts | 3.6 |
| Index, before any compaction | 3 |
| Merging the write sets | 0.7 |

The rest is per height or per submission: screening took about 50 µs per submitted transaction on the development machine. By
that model, 100,000 tx/s with a sixth of the submissions need 4 to 5 cores. This rate was not run.

The index grows dearer with its store, so it was cut first. `BenchmarkStoreHeights` over 7,680,000 transactions, in three
simultaneous runs, counting the whole process with its generator and compactions:

| Version | µs of CPU per transaction | Bytes written per transaction |
|---|---|---|
| A slice for each bucket | 8.1, 6.9, 7.4 | 341, 334, 333 |
| One log per table, with a chain for each bucket | 6.3, 5.4, 5.1 | 327, 317, 309 |
| **Also blocks of 16 KiB instead of 4, and no Bloom filters**, which scans never use | 5.3, 4.6, 4.9 | 321, 317, 358 |

Not adopted:

- **No compression of the index** (one run, with blocks of 32 KiB): 4.25 against 4.61 µs, but 408 against 351 bytes.
- **Index rows in blob files** (reasoned). Compactions would not rewrite them, but a lookup would read a block for every segment.
- **No log for the index** (reasoned). It saves about a quarter of the bytes, but an idle store never flushes, so a restart
  would index an unbounded number of heights again.
- **Checking evidence only when a client asks for the block** (reasoned). A gateway could then archive false evidence, and
  learn of it after consensus nodes have erased the epoch.
- **Fewer streams per HTTP/2 connection.** In that profile the network was overloaded, with waits of 5 s, and 14% of the CPU went
  to Go's write scheduler, which visits every open stream for each frame. In a separate program with 1,700 open streams, a limit
  of 256 instead of 4,096 saved only 4 to 7% of the CPU of client and server. It was not tried on the test machines.

## Credits for unfunded transactions

A gateway ordered only 250 transactions a second per address that its sealed state would skip, because nobody pays for them. One
address can be a storefront's server with thousands of players, so a hot account that ran out of funds, or a wave of new accounts,
got refusals on an idle network instead of verifiable answers.

| Option | Verdict |
|---|---|
| A higher fixed rate (reasoned) | Any figure is too low for a large storefront or too high for an attacker with many addresses. |
| No limit until overload (reasoned) | Free transactions could fill the archives for ever. |
| A credit for each admitted transaction (reasoned) | An account with one fee left passes the screening any number of times. |
| **A credit for each fee that a receipt shows** | Chosen. A skip costs the network less than the paid transaction that earned it. |

On the `small` profile, a trace of 45,001 transactions at 3,000 tx/s had 40% from an account without funds. In three alternating
pairs, 6,568, 6,601 and 6,575 were refused before, and none after. A transaction that goes to several gateways earns a credit at each.

## Near authors with few clusters

A gateway used one member of each cluster, chosen without regard to distance. With 40 clusters a dozen are near. With 2 to 6, often
fewer than the 2 that it needs are, and half or all of its requests crossed the wide area.

| Option | Verdict |
|---|---|
| Prefer members with the site label of the nearest author (reasoned) | One near node with a false label would move all requests away. |
| Connect to every collector (reasoned) | 280 connections and pings per gateway, for no gain at full size. |
| **While fewer than 2 are near, try one other member per second** | Chosen. It remembers each member's least round trip, so it ends. |

On the `small` profile with an 80 ms round trip, `--work 1000` and 2,000 tx/s, six alternating runs had a p99 of 416-422 ms before and
386-388 ms after, and a median of 348-349 and 338-341 ms. An earlier set of three had 422-424 ms before, and 394, 622 and 478 ms after;
in the last two the machine waited 49 and 85 s for its host, and in all others at most 2 s.
