# Where the time goes on 900 nodes

## Question

One machine with 32 cores holds 151 nodes at 800 tx/s, with chunks of a few transactions. It cannot show where 900 nodes at 25,000 tx/s spend their time.
Earlier runs of commit d3b75baa on network H had an idle second network beside them, only 3 s at 3,000 tx/s, and no traces. So:

- What are its waits at 3,000 tx/s, and its capacity, when it runs alone?
- In each stage at 25,000 tx/s, when have half of the nodes finished, 90% and the last? Why are the last ones last?
- How much of their time do the machines compute, send, wait for a disk, lose to the hypervisor, or idle?

Network H is the smallest cluster with all 900 nodes that carries that rate.

## The run

Commit d3b75baa ran alone on network H: 90 machines with 720 cores in three regions 80 ms apart, six generators, 6,000,000 accounts and `--work 1000`.
Each rate is **one run**, on one ledger, with tracing on. The machines' traffic passes through tunnels that use their cores. All 2,166,000 receipts matched the independent
replay, and an audit of 2% passed. [runs/h-d3b75baa](runs/h-d3b75baa) has the raw results. Network A, with twice the cores and five times the work, was not run.

| Rate | Length | p50 (ms) | p99 (ms) | p99 over the limit | Refused |
|---|---|---|---|---|---|
| The limit | | 282 | 315 | | |
| 3,000 tx/s | 30 s | 452 | 630 | 2.0 | None |
| 18,000 tx/s | 30 s | 531 | 752 | 2.4 | None |
| **25,000 tx/s** | 60 s | **814** | **1,277** | **4.1** | None |

The limit is that of the message pattern, without queues or CPU time. It has six one-way delays of 40 ms, 5 ms for a batch, 20 ms of verification, and the wait
for a block, which is 25 ms at the median and 50 at worst. A leader in the transaction's own region saves some of that wait. The capacity for a p99 of 1 s lies between 18,000 and 25,000 tx/s.

The verifiers' cores give a second limit. Twenty checks of 160 µs, for the contract, a signature and the hashes, take 80 of their 312 cores at 25,000 tx/s.
They used 179, for 27.9 checks of 257 µs.

## The phases at 25,000 tx/s

The times are milliseconds after the block's proposal, in the median of 1,009 heights. With ten executors or six gateways, 90% is the last one.

| Phase ends with | Nodes | Half | 90% | Last | Tail | Half at 3,000 tx/s | Why the last ones are last |
|---|---|---|---|---|---|---|---|
| Arrival of a gateway's oldest transaction | 6 | -104 | -80 | -75 | 5 | -121 | |
| First vote | 64 | 52 | 81 | 147 | 66 | 53 | A slower machine: the three most often last share the one that lost 43% |
| Finalization | 64 | 184 | 195 | 235 | 40 | 197 | The same machine. A quorum does not wait for it |
| Execution | 10 | 62 | 154 | 154 | | 45 | Slower machines: the three most often last lost 15 to 23% |
| Draw | 10 | 157 | 191 | 191 | | 158 | Executors that are still executing |
| A chunk reaches its verifier | 470 checks | 171 | 246 | 530 | 284 | 163 | Probably hedges and pulls, which follow a timeout. The trace does not mark them |
| **The verifier answers** | 470 checks | **244** | **482** | **1,299** | **817** | 179 | Queues on slower machines |
| **Every chunk has passed** | 10 | **621** | 644 | 644 | | 261 | Waiting for the check that decides the block |
| Seal | 64 | 700 | 730 | 779 | 49 | 336 | Waiting for others |
| Receipts | 6 | 695 | 702 | 702 | | 329 | |

Up to the draw, the rate makes no difference. The whole growth of 360 ms lies between the draw and the last chunk's approvals.

| One check (ms) | Draw to arrival | Queue | Running | Intake and sync | Return |
|---|---|---|---|---|---|
| Any check: p50 / p99 | 14 at the median | 0 / 384 | 27 / 146 | | |
| The check that decided a block: mean | 91 | 206 | 87 | 56 | 39 |

The ten machines with the slowest checks, of 39, decided 51% of the blocks, and the ten fastest 7%. A check took 15 ms on the fastest machine and 50 on the slowest.
The fastest was 38% idle, and the slowest ones 8 to 14%. Demotion did move work away from the three that lost over half of their time, but a machine that lost 22% still decided the most blocks.

## What the machines did

These are percentages of all cores of a role, from `/proc/stat` over the 60 s. The kernel's time is mostly sockets and syncs. The tunnels run partly in user space.

| Machines | Computing | In the kernel | Waiting for a disk | Stolen: mean, worst | Idle | Idle machines wait for | Sent by each (MB/s) |
|---|---|---|---|---|---|---|---|
| 39 verifier | 51 | 14 | 2 | 14, 58 | 19 | Chunks, which slower machines get as many of | 0.9 |
| 10 worker | 44 | 3 | 0 | 14, 42 | 38 | Jobs | 3.9 |
| 10 executor | 25 | 26 | 3 | 12, 23 | 33 | Batches and blocks | 102 |
| 16 consensus | 24 | 21 | 4 | 17, 43 | 35 | Votes from other regions | 3.7 |
| 9 collector | 10 | 21 | 5 | 21, 39 | 43 | Transactions | 9.1 |
| 6 gateway | 14 | 9 | 0 | 11, 22 | 67 | Seals | 4.6 |

## What follows

- **The verifiers are both busy and the tail.** They use 76% of the time that they get, and a block waits for the slowest of 470 checks. So each needs less to do, and slow ones a smaller share.
- **The rest is coordination.** At 3,000 tx/s the verifiers are 70% idle, and the wait is still twice the limit at the p99. The oldest transaction of a block is 149 ms old at its proposal, where the pattern needs 95.
  Gateways hold it 43 ms to fill a batch, and only 17 of 20 blocks a second are made.
- **Consensus costs 39 to 43 cores at any rate.** Its nodes send 100,000 votes a second, and a quorum needs about 50 ms for a hop of 40, and 93 for the one from notarization to finalization.
- **Executors spend half of their time in the kernel,** on 673 MB/s of pushes and 127,000 approvals and heartbeats a second.
