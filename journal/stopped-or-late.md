# Stopped peers and late peers

## Problem

In [the outage on 900 nodes](failures-on-900-nodes.md), the chunks of the first 50 heights passed 830 ms after their draw. The traces showed serial waits:

| Wait | Evidence |
|---|---|
| The adaptive silence margin | The hedges of the first height arrived from 150 to 550 ms after its draw. |
| Hedges through a dead supplier | Pulls began up to 800 ms after the draw. The missing checks had inflated the allowance, and a pull asked the last pusher first. |
| The window of 8 results | Heights 966 to 972 got their hedges 450 ms late, when earlier ones had passed. |

With 90 convicted and 91 silent verifiers nobody could rest, because executors did not count the convicted among the f. The slowest machines queued for 400 to 800 ms.

## The design

A peer that has stopped is replaced at once, and one that is only late within one budget for each result. The documentation of package `aggregation` has the rules.
Suspension, the margin of each verifier, the slow fall of a reported backlog and the verifier's separate timer for pulls are gone.

## Results on network H

Commits a5c65ee0 and e072ed50 ran **once** each on the same machines. They differ by other changes too, and e072ed50 lost more time in the step and with Byzantine nodes.

| 25,000 tx/s | e072ed50 | a5c65ee0 |
|---|---|---|
| Step: draw to the last chunk, medians of 40 heights (ms) | 320 to 430 | 200 to 330 |
| Outage: the same, the p99 of the wait and the longest seal gap | 710 to 960, 2,010, 630 | 610 to 790, 1,698, **580** |
| f Byzantine nodes in each role: refused, longest seal gap | 44%, 1,256 | **30%**, 453 |

**Both targets are missed.** In the Byzantine run, overloaded honest verifiers were ejected beyond the f faulty ones, and chunks had 35 to 58 checks. Such verifiers are now hedged only within the budget,
which has not been measured. Three alternating runs on 32 cores had 350 to 1,000 s of host contention each, and both commits were overloaded or failed their setup.

## Results in the model

Both columns are commit 1a5226f2, the first with the two packages of 560e78b0. The cells are p50 / p99 / the longest seal gap in ms. I tuned on these seeds.

| Network H with `-fast-share 0.2 -verifier-speed 0.85`, 25,000 tx/s for 6 or 7 s | Before | After |
|---|---|---|
| Outage, seed 1 | 1,709 / 4,702 / 2,392 | 652 / 1,270 / **611** |
| Seed 2 | 763 / 1,346 / 565 | 737 / 1,310 / 440 |
| Seed 3 | 777 / 1,482 / 577 | 714 / 1,136 / 251 |
| 90 `approve-all`, 91 `silent` and 3 `wrong-result`: the p99 of three seeds | 1,265, 1,395, 1,370 | 1,039, 760, 732 |
| 181 `silent` from the peak, seed 3 | 2,005 / 2,449 / 667 | 958 / 2,046 / **1,020** |
| 181 `lazy` from the peak | 6,091 / 7,755 / 2,937 | 1,921 / 3,897 / 1,109 |
| 181 `late` from the peak | 697 / 786 / 356 | 709 / **1,155** / 350 |

| The small network, 7,000 tx/s for 9 s, f faulty from second 1, one seed | Before | After |
|---|---|---|
| None | 355 / 395 / 73 | 356 / 468 / 171 |
| `silent` | 375 / 739 / 465 | 374 / 551 / 277 |
| `approve-all` | 384 / 1,178 / 911 | 375 / 485 / 175 |
| `flap` | 400 / 807 / 472 | 379 / 590 / 278 |
| `probation` | 540 / 1,761 / 949 | 382 / 1,317 / 1,047 |
| `lazy` | 389 / 1,420 / 927 | 381 / 1,317 / 1,047 |
| `false-challenge` | 383 / 1,287 / 1,037 | 385 / 1,145 / 793 |
| `late` | 658 / 712 / 351 | 620 / 794 / 353 |
| `selective` | 676 / 1,000 / 366 | 663 / 791 / 427 |
| `lazy`, and 3 executors that `withhold` | 4,205 / 6,312 / 1,983 | 485 / 2,016 / 1,271 |

With links of 250 Mbit/s and 40,000 tx/s offered, an intermediate version sealed 15,200 to 16,900 tx/s in six seeds, against 14,400 to 16,700. With verifiers as the limit, the rates did not differ beyond the noise.
The admitted p99 at 36,000 tx/s had a median of 1,733 ms in 22 seeds, against 1,676, and exceeded 2 s in four of them, against one.

## What failed

| Tried | Result |
|---|---|
| The sync in the reported check, hedges for overdue heartbeats, and unbudgeted hedges for each idle verifier | **Commit d850f6b5 ran these on network H**, on machines that lost 19% of their time: 13,400 hedges a second and 83 resting verifiers. There was no baseline. A temporary patch gave the model such machines, with 10,000 to 14,700 hedges against 6,800 to 9,800 before. All three were removed together, which left 9,500. |
| Every late check counts as a slow one, at any load | In that patched model, a median of 623 and 635 ms against 527 and 569. It now applies only below a load of 0.4, or to a long idle time. |
| A headroom of at least 10% | In overload, the admitted p99 exceeded 2 s in three of six seeds, and in none without it. |
| Hedges without a budget for every ejected verifier | With f demoted, honest ones kept their pushes and were hedged too, at 40 checks a transaction. |
| No probation, only a low weight after an ejection | Lazy verifiers returned during the backlog of their onset, and were found again one by one. |
| A supplier has stopped after an allowance without any median | With saturated links, whole queues were pulled, and the rate fell to 10,400 tx/s. |
| A slow supplier withdraws for up to 2 s | The others then built the same queue: 12,600 to 15,100 tx/s, against 13,900 to 16,200 with 0.4 s. |
| Silence of many verifiers counts at once, also behind a backlog | Restarted executors delayed the forwarded reports of 96 verifiers, and their hedges took the p99 to 7 s. |

I had blamed hedges for the collapse under lazy verifiers. It began with **the repeats of a stall**: each executor sent 11,000 requests at once, 61 honest verifiers then seemed silent, and samples grow steeply beyond f failures.

## What remains

- **Byzantine verifiers still cost more than dead ones.** Those that send heartbeats are found only by a late check, so their onset has a seal gap of about 1 s.
- **`selective` costs 33 checks and 300 ms.** Executors could exchange approvals, but could not tell who forged an invalid one (only reasoned).
- **Work cannot leave more than f verifiers.** In the outage of d850f6b5, 126 were dead and 55 rested, and 16 of 30 machines still queued for 0.2 to 0.6 s while the others had idle time.
  To skip a further check costs about 3.5 hedges, half of which reach those machines again (only reasoned).
- The stragglers of a healthy network are unchanged, and weights still ignore a verifier's sync unless its checks are late.
