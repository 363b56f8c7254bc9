# The backlog of an outage

## Problem

With a quarter of the machines silent, the median wait on 0a79a78 rose to 2.5 s and did not fall ([drop-day.md](drop-day.md#with-a-trace-of-each-height)).
That run lost two executors, and two others kept one worker each. The guess was that the fourth result signature, or the few timely suppliers,
were the bottleneck.

## What the real traces show

On **0a79a78** only the gateways' traces cover the outage. Ordering paused at the onset, and then continued at about 65 ms per height. Receipts came in bursts:
a gap of 400 to 630 ms, and then up to 14 heights at once. That suggests single late chunks. A saturated executor would space the heights evenly.

On **326099f** all nodes have traces.

- **The first view timed out, although its proposal had reached every node.** It held announced batches, and only 16 of the 48 remaining consensus nodes
  ever got all their certificates. The next proposal came after 555 ms, and no result was drawn for 800 ms.
- In the steady state (heights 1580 to 1680), the result quorum came 621 ms after the proposal instead of about 70, and the chunks passed 525 ms after the draw.
  So the guess holds for about half of that run's excess. Suppliers were not the limit: chunks arrived 57 ms after the draw.
- The three executors with three workers were on time. The four with two workers fell 110 to 470 ms behind at the first block after the timeout, and
  later trailed by 0.5 to 2 s. Their machines were 80 to 85% busy, and their workers 70 to 93%.

## Replay in the model

A temporary patch gave [the model](drop-day-model.md) the lost nodes of `bench/results/a/3-outage-faults.json`, the same number of workers for each
executor, and 12 collector machines of 4 cores. The seed draws the machines' speeds, so executor 7 was not made slow. Each run has 8 s of full load, with the onset
at 2.5 s. The committed model has 6 collector machines and loses one, which is only a sixth of the collectors.

Seeds 1 and 2 reproduce the real run, with medians of 2.1 to 2.8 s in each of the last four seconds.

| p99 (ms) | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| The real loss | 2,707 | 3,076 | 2,161 |
| The same, but no worker is lost | 2,870 | 2,337 | 1,803 |
| The same, but no verifier is lost | 1,730 | 1,743 | Not run |

Without lost verifiers the median was back at 470 ms after 3 s. With the real loss, the result quorum of seeds 1 and 2 was back near 100 ms within 4 s, but
approvals still took 1.7 to 2.4 s from the proposal. Verifiers used about 600 cores, which is all that they had.

**So in the model, the timeout creates the backlog, and the verifiers lack the capacity to drain it.** Seeds 1, 2 and 8 have the same failed view as
326099f: 16 or 32 nodes had the certificates, and a quorum is 43. Each site gets a certificate from one collector, so a failed one leaves that site without it.

## Options

| Option | Result |
|---|---|
| A node that waits for a certificate votes Nullify early | Reasoned only. One site has too few nodes to make the others join. |
| A shorter view timeout | Reasoned only. Slow machines would fail more views. |
| No announced batches | Reasoned only. It gives up their gain in [arrival-to-draw.md](arrival-to-draw.md), and the step's margin is 9 ms. |
| **After two block intervals, request the certificate from 12 random consensus nodes** | Chosen. In seeds 1 and 2, the block was drawn about 300 ms after its proposal instead of 1,000. |

A faulty author no longer fails a view by sending its certificates to a minority, but could delay all blocks of those leaders. So a request must charge
the recipient's budget for announced batches.

| The request charges it | Result |
|---|---|
| Always | With slow machines, the median rose by 12 ms in both of two seeds. Slow nodes make requests although the quorum does not need them. |
| If the batch is not finalized one block interval later | On a fast network it never did, and the test with such an author failed. |
| **If the view is not notarized yet** | Kept |

## Results

All figures are from the model. **The change has not run on real machines.** Cells are the p50, the p99 and the longest seal gap of the whole run, in ms.

| Outage, seed | Before | After |
|---|---|---|
| 1 | 2,261, 2,707, 1,795 | 1,463, 1,810, 538 |
| 2 | 1,976, 3,076, 1,065 | 1,356, 1,836 of the admitted, 551. **2% refused** |
| 8 | 2,133, 2,523, 1,462 | 1,392, 1,743, 489 |
| 10 | 1,894, 2,692, 1,336 | 1,356, 1,932, 787 |
| 3 | 1,388, 2,161, 750 | 1,382, 1,782, 771 |
| 4 | 1,211, 2,120, 634 | 1,231, 1,783, 600 |
| 5 | 1,407, 1,850, 613 | 1,455, 1,874, 622 |
| 7 | 1,347, 1,681, 729 | 1,099, 1,573, 722 |
| 9 | 1,127, 1,613, 697 | 1,127, 1,614, 697 |

The differences in the last five rows are noise: a build that dropped every request by mistake moved the p99 of seeds 3 to 5 by 200 to 400 ms. Seed 6 ran only before,
with a p99 of 1,359 ms. One healthy seed was identical, at 389 / 442 ms. With slow machines, seven seeds had p99s of 700, 643, 635, 735, 663, 896 and 675 ms before, and
903, 648, 697, 627, 635, 899 and 681 after. Most late heights of the 903 waited for verifiers.

## Known limits

- **The outage still misses its p99 of 1.5 s.** The median stays near 1.4 s, because the remaining verifiers are saturated.
- **One run of nine had refusals, against none of ten before.** The cause was not traced. Probably the shorter gap no longer counts as
  [a stall](overload-or-stall.md), so that admission takes the backlog for an overload.
- A view still times out if no node has a certificate, or if a node lacks more than 8.
- The model's executors with two workers mostly catch up, and the real ones of 326099f did not. Their workers had idle time, so a longer queue at
  the workers may help ([executor-saturation.md](executor-saturation.md)). That was not tried.
