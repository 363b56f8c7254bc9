# From the draw to the receipt

## Problem

On network A at 25,000 tx/s (326099f), the last chunk passed 114 ms after the draw in the median, 141 at p90 and about 200 at p99. The wide-area delay is 41 of them.

## What the traces show (measured, 630 heights)

The machines' clocks differed by up to 35 ms. I aligned executors and consensus nodes by their median draw and finalization, and verifiers by their earliest pushes.

| p50/p90 (ms) | All checks | The check that completed a result |
|---|---|---|
| Draw to push received | 13/26 | 20/38 |
| Queue | 0/0 | 0/28 |
| Verification | 24/38 | 37/58 |
| Draw's pairing and sync | 4/7 | 5/12 |

- The median verification took 15 to 43 ms, by machine. Eleven of 110 machines gave the last approval of 59% of the aggregations. None of them reached twice the median, so plans rarely skipped them.
- An executor's first chunk arrived after 7 ms and its last after 17, so the order of the sends survives the network.
- The five heights without spare verifiers took 200 to 262 ms. They were two blocks of 42 chunks and their successors, which waited for the slowest machine.
- The sites had 24, 20 and 20 consensus nodes, but aggregators came from equal thirds. A fifth of the heights had none in one site, and one site's seal then came 12 to 18 ms later.
- A site's median node had the seal 5 ms after its first combiner.

## Options

A throwaway script replayed the measured work, push times and sync times with new draws, three seeds each. Verifiers of one machine share its cores. It has no declines.
Unchanged, it gives 118, 148 and 221 ms for the three figures above.

| Draw to last chunk in the replay (ms) | Mean | p99 | Checks |
|---|---|---|---|
| Unchanged | 124.4 | 221 | |
| **Push to the slowest verifiers first** | 120.8 | 204 | |
| **Spare verifiers in bursts too** | 122.5 | 184 | +0.6% |
| **Omit the slowest verifier of each chunk** | 119.0 | 197 | -4% |
| All three | 115.3 | 183 | -4% |
| **All three, with a longer average of the speed** | 113.3 | 171 | -4% |
| Count a verifier as slow from 1.5 times the median (one seed, unchanged 123.9 and 191) | 124.6 | 192 | +5% |
| Omit two verifiers per chunk (the same seed) | 138.3 | 293 | -6% |

**The first guess was to skip more verifiers, and it gains nothing.** A lap already uses every verifier, so each replacement is some verifier's second chunk.
An omission has no replacement. Its price is that a chunk tolerates one unexpected failure instead of two.

With a quarter more work, the replay's mean was 239 ms without spare verifiers, 384 with one, and 154 with two and an omission. The second spare verifier is therefore asked
up to 55% load instead of 45%. The code pushes in four groups instead of the replay's full order, which bounds the copies of a chunk.

Two more changes were only reasoned from the traces. Aggregators now come from whole sites, which should save 2 ms in the mean. Gateways subscribe to the combiners of their site, which should save 3.

## In the model

The model's machines differ less than the real ones: its verifications have a p99 of 46 ms instead of 64. It shows no gain from omissions in the median. Runs of 8 s, as p50/p99 in ms:

| | Push order and sites | Also spares, and omissions from 1.25 times the median |
|---|---|---|
| Healthy, seeds 1 and 2 | 405/452, 402/472 | 405/472, 402/467 |
| 30,000 tx/s | 418/546 | 417/480 |
| 38,000 tx/s | 802/1,493 | 769/1,361 |
| One machine pauses each second | 412/799 | 412/576 |
| A slow tenth | 480/789 | 476/726 |
| 181 Byzantine verifiers | 2,886/3,896 | 2,848/3,928 |
| A quarter silent, 12 s, seeds 1 to 3: p99 | 2,020, 2,253, 2,578 | 2,116, 1,682, 2,378 |
| The longest seal gap of those runs | 702, 777, 457 | 1,041, 605, 965 |

## The threshold for an omission

The first threshold, 1.25 times the median, made the model's tail worse. Its machines pause at random for up to 250 ms, and a chunk with an omission then waits if two of its verifiers share that machine.
The real verifiers had no pause above 59 ms in 49 s, where the model has nine, but other hosts may differ.

| Threshold | Replay: mean and p99 of the stage (ms) | Checks | Model, 12 s, seeds 3 to 6: p99 of the wait (ms) |
|---|---|---|---|
| No omissions | 120.9, 197 | | 480, 471, 430, 447 |
| 1.25 | 114.0, 172 | -3.9% | 445, 576, 568, 539 |
| **1.5** | 114.1, 167 | -2.1% | 453, 436, 436, 473 |

The outage's seal gap does not depend on omissions: 649, 850 and 808 ms at 1.25 against 667, 580 and 937 without them, in three further runs.

## Not built (reasoned)

| Option | Why not |
|---|---|
| Give the chunks to the workers before the draw | The verifiers that matter now get the first pushes, and a worker adds a hop on a busier machine. |
| More threads than cores on executors | Pushes arrive 5 ms later while the executor runs a block, but only 22% of the draws meet one. It cannot be measured on one machine. |
| Send the approved result before checking its sums | It saves 2 ms, but an invalid notice would no longer prove its sender faulty. |

## A panic that 1 of 6,400 seeds found

When only demoted verifiers reported, the plan named nobody as silent, and the choice of omissions read an absent report. Every executor
with that view would have crashed. An absent report now counts as no measured time, as it already did for the order of pushes.
