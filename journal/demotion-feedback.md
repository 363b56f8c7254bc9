# Network A contradicts the model of the new scheduler

[Late pushes](late-pushes.md) and [bounded hedges](hedge-bounds.md) continue this entry. The [new scheduler](executor-aggregation.md) won in the model, and looked good on network R. On network A it was worse than
the figures of ccfd265 in every fault scenario.

## Measured

One run each, without an audit. The timelines are in [runs/r-665495d](runs/r-665495d) and [runs/a-2d6e5ef](runs/a-2d6e5ef).

| Scenario | Model of A | R, 665495d | A, 2d6e5ef | A, ccfd265 or earlier |
|---|---|---|---|---|
| Healthy, p99 | About 462 ms | 498 ms | Lost: the load began before the gateways had started | 467 ms |
| A quarter silent, worst 10 s | 944 and 1,133 ms | 1,201 ms | **29% refused**, and 4,936 ms for the rest | 2,109 ms |
| A slow tenth, p99 | 710 ms | 625 ms | 1,862 ms | 1,069 ms |
| f Byzantine in each role | 43% refused | | 68% refused, 1% unanswered | 25% refused |

Network C sealed 36,000 tx/s at a p99 of 1,077 ms, and 35,600 of 46,000. Network L, with `--work 1000`, sealed only 3,500 of 75,000 tx/s. That collapse is not diagnosed.

The comparison is not controlled. No older commit ran on the same machines, a tenth of the verifiers' machines lost 16 to 44% of their time to other tenants, and
the outage began about 10 s after the ledger's first block, when the gateways were already refusing. The slow scenario followed the outage, whose ejections may have
lasted into it. Three alternating runs of ccfd265, 7dbfa57 and 665495d on R were started, but their results were lost.

[Network W](runs/w-f3b692e) contradicts the model too. With 0.1% loss, its first 20 s had a p50 of 875 ms and a p99 of 1,413, where the model's p99 is 738.
The same machines then ran ccfd265, with a p50 of 1,045 ms and 5% refused, but it had 10 s less to start. Neither run was traced.

## What the traces show

- With 55 slow verifiers, 164 were demoted. Each executor ejected 6 a second, and a transaction cost 33 checks.
- In the outage, refusals continued for 18 s after the machines had returned.
- Often only 5 or 6 of the 10 executors had a result in time to supply it, and one then supplied up to 145 verifiers. Its last pushes arrived 300 ms or more after
  the draw, and over 2 s at the outage's onset. The mean from block to push was 319 ms with slow machines, against 148 ms in an earlier healthy run.

## The likely cause (reasoned)

An executor cannot tell a late push from a late verifier. It reminds the verifier after one allowance, about 110 ms, and records a miss after two. The reminder, the pull, the
check and the answer do not fit between those. One slow supplier thus gets its verifiers ejected, often for 16 s. Samples grow, suppliers push more, and further
pushes are late. Only f bounds that loop.

The model's executors are rarely late, so it hid the loop. It did give a warning: with `executor:withhold:3` and no faulty verifier, it demotes 74 to 107 honest
ones. That is the cheapest reproduction. R hid the loop too, because it has one chunk per block and a twelfth of the pushes.

## Options, none measured

| Option | Expected effect |
|---|---|
| Record a miss only after the reminder's round trip and a pull | A late push no longer ejects its verifier |
| Flag ejected verifiers that have approved since their miss only up to what the others can absorb | Bounds the loop, whatever starts it |
| Let a verifier leave the supplier that was late, instead of its first route | Moves pushes off a slow executor |
| Return to the scheduler of 7dbfa57 | The figures of ccfd265, with nine mechanisms |
| Let admission refuse later | It refuses from a wait of about 1.2 s, where the previous one bore 2.1 s |

Ejections that double instead of quadrupling were tried in the model of A, with one seed. They do not help: with `executor:withhold:3`, 74 to 98 honest verifiers
were still demoted.

## What was done wrong

The scheduler replaced the old one on the model's evidence, before any run on separate machines. A small network reproduces A's utilization of the verifiers, but not
the load on an executor's link, which grows with the rate.
