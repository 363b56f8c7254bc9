# Weights for verifiers

## Problem

On [900 nodes](where-the-time-goes.md), the typical check was answered 87 ms after the draw, and the block waited 460 ms for its slowest. The fastest machines were 38% idle.
Every verifier that was not demoted got the same work, and relief, ejection and excuses switched single verifiers on and off, over 200 ms after the event.

## Where the weights live

| Option | Verdict |
|---|---|
| The leader chooses the resting set | Reasoned. It is safe, but each faulty leader could demote f honest verifiers. |
| Executors name a resting set for each height | Reasoned. Their tips differ, so f+1 of them would rarely name the same one. |
| Weights in the chain state | Reasoned. Released clients decode headers strictly, and each would grow by 273 bytes. |
| **Weights in the unused bits of each report, and the set derived from the height** | Chosen. No stored format changes, and a report without those bits means what it did. |

A verifier rests while its phase, the fraction of (height + index) times the golden ratio, is at least its weight. That needs no state, and spreads both a verifier's blocks and the verifiers
of one machine evenly. While anybody rests, each block carries the reports: up to 4 kB with 546 verifiers, and 0.16 ms to derive the set. Above 819 verifiers the weights
get coarser, and above 2,048 only some have one, because a bitmap has 4,096 bits.

**The escape bound is unchanged.** Whatever verifiers and executors report, a block fixes a set of at most f before the draw, and the stages assume that no faulty verifier is in it. An independent exact
calculation of the stages for every demoted count from 0 to f, with 96 and with 546 verifiers, gave at most 2^-30.08.

## The control law

The duration of a verifier's checks, relative to the typical one, sets its weight in advance. For verifiers that share cores it includes their contention. The backlog
only corrects that, with a gain that is low for a delay of 400 ms. The middle third is the reference, because a resting verifier also lengthens everybody's samples:
by calculation, slowing more than about 40% of the work loses capacity.

## What the first runs showed

Real processes ran [`shared`](shared-cores.md) once for each row, for 12 s with one seed. The cells are p50 / p99 in ms, and the checks of a transaction. Commit e908f37c has the parameters as environment variables.

| Quiet host | 800 tx/s | 1,100 tx/s |
|---|---|---|
| Before | 1,797 / refusals, 24.7 | 38% refused, 28.1 |
| Weights, with spare checks and hedges as before | 823 / 1,156, 24.9 | 26% refused, 27.4 |
| No spare checks | 856 / 1,231, 22.9 | 28% refused, 26.2 |
| The same with the speed's first power | 1,129 / 1,694, 25.6 | 26% refused, 23.6 |
| The same with its third power, from 1.1 times the typical check | 905 / 1,295, 25.6 | 25% refused |
| No spare checks, and no hedges for late or slow verifiers | 831 / 1,423, 18.9 | **1,172 / 2,096**, 19.4 |

I had expected the exponent to matter most. **The hedges did.** Eight verifiers saturate their core while each is 25% busy, so cores always looked idle, and every late check added three more.
Cores now count as idle only while the typical check ends before the next block arrives.

| Contended host, with that rule | 800 tx/s | 1,100 tx/s |
|---|---|---|
| Before | 2,378 / refusals, 24.2 | 9% refused, 22.2 |
| The square, from 1.25 times | 1,323 / 1,879, 20.6 | 2% refused, 20.6 |
| The first power, from 1.1 times | 1,582 / refusals, 21.6 | 4% refused, 19.5 |
| The third power, from 1.15 times | 1,928 / refusals, 22.6 | 6% refused, 20.3 |
| The fourth power, from 1 | 2,202 / 3,525, 24.5 | 4,592 / 6,414, 21.1 |
| The square, with twice the backlog's gain and earlier hedges | 2,181 / refusals, 23.2 | 25% refused, 22.3 |
| The square, with idle cores up to 60 ms and spare checks up to 25 | 1,252 / 2,683, 20.5 | 6% refused, 21.1 |
| The square, without any hedge for late or slow verifiers | 1,970 / 3,189, 20.6 | 1,741 / 2,550, 19.4 |

That host was too noisy to rank close rows. Eager resting is worse, so the backlog's gain was then halved, and a long typical check now ends idle cores for a second.
Hedges for very low weights stayed, because the model's slow tenth needs them: its p99 was 902 ms with them up to weight 4, and 1,208 up to weight 2.
The lower gain raised that to 1,354 ms, so one slow check now suffices while the typical one is short. Noise let up to 1% of equal verifiers rest, so weights above 13 count as 16.

## Results of real processes

Commits 92dcecc9 and ed26eedb differ only by this change. They alternated on `bench/pinned.sh` with seeds 1 to 3, for 7 to 9 s per scenario. The host was contended in seed 1, and more so before the change.
Every audit and history check passed.

| p50 / p99 (ms) | Before | After |
|---|---|---|
| `step`, 800 tx/s | 504 / 712, 458 / 926, 428 / 532 | 495 / 731, 439 / 634, 426 / 610 |
| `shared`, 800 tx/s | 1,478 / 1,896, 993 / 1,363, 701 / 1,077 | 1,161 / **1,904**, 873 / **1,598**, **751 / 1,443** |
| `shared`, 1,000 tx/s | 2,345 / 411 refused, 1,738 / 2,351, 1,113 / 1,699 | 1,383 / 2,020, 1,021 / 1,690, **1,525 / 2,509** |
| `outage`, 800 tx/s | 1,027 / 1,657, 861 / 1,613, 623 / 985 | 614 / 1,446, 532 / 1,178, **637 / 1,223** |
| Its longest seal gaps | 536, 1,054, 396 | **1,010**, 749, **829** |
| Checks of a transaction in `shared` | 22.9 to 26.1 | 18.5 to 19.9 |

**The target is missed.** The p99 of `shared` is 2.4 to 2.6 times that of `step`, and neither commit held 1 s at either rate. The checks fell by a fifth, but the p99 at 800 tx/s
rose in two seeds, and seed 3 is worse at both rates. From the draw to the last approval, the p99 at 800 tx/s went from 738 and 518 ms to 1,090 and 829 on the quiet host.

The likely cause, not traced, is that a block now waits for every straggler once the typical check exceeds 40 ms. Each run also includes the seconds in which the weights settle.
The next step is a small budget of hedges for the latest checks in that state, measured in runs of 30 s. Pushes arrive after 500 to 700 ms at the p99, which no weight can change.

## Results in the model

These are single runs of network A for 3 to 8 s, at 53d841d5 and ed26eedb. I tuned on some of them, and the later commit also has other changes.

| Scenario, p50 / p99 (ms) | Before | After |
|---|---|---|
| Equal machines, 25,000 tx/s | 399 / 516 | 404 / 496 |
| Machines of two speeds, 28,000 tx/s | 652 / 885 | 528 / 680 |
| The same at 33,000 tx/s | 1,822 / 2,116 | 741 / 857 |
| A tenth of the verifiers at quarter speed, changing | 480 / 829 | 476 / 672 |
| f verifiers `report-busy`, which now also claim a backlog | 1,864 / 2,325 | 825 / 948 |
| f verifiers `report-idle` | 1,208 / 1,838 | **1,367** / 1,581 |
| An outage on machines of two speeds: the p99 of five seeds | 1,362, 1,493, 1,356, 1,328, 5,312 refused | **1,391, 1,606**, 1,106, 1,088, 2,240 refused |
| Its longest seal gaps | 345, 302, 488, 314, 403 | **363, 418, 531, 545, 519** |

The longer seal gaps are not diagnosed. An earlier version had 341 ms against 363 on equal machines.

## What remains

- Ejection stays, as the only answer to a verifier that reports no backlog and withholds its approvals. Relief, excuses and the test for slowness are gone.
- A verifier still runs a planned check after hedges have passed its chunk. A cancellation would also hide the misses of faulty verifiers, so none was built.
- A verifier that reports a backlog and really delays its approvals is awaited while cores are not idle, as under the former excuse. Its weight falls with the claim.
