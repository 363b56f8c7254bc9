# Unequal machines, and f failed verifiers

## Problem

On [network A](network-a.md), a step had a p99 of 1,287 ms where the previous release had 467, and a third of the load was refused under Byzantine faults. The two
releases had run on different machines, and the model showed no such difference.

## Reproduction

The model got `-fast-share` and `-verifier-speed`: processors of two speeds, and a tenth of the machines losing 16 to 44% of their time. With a fast share of 0.4, commit 2d6e5ef at
36,000 tx/s took 42 ms for a check and 130 at the p99, against 43 and 108 on real machines. Its queues were a little longer than the real ones, and its consensus clearly slower.

| A step in the model: p50 / p99 of each seed (ms) | ccfd265 | 6668e00 |
|---|---|---|
| Reference machines | 388 / 439, 386 / 438, 390 / 456 | About 10 ms more at the median |
| Fast share 0.4, verifier speed 0.85 | 431 / 508, 515 / 884, 413 / 486 | 451 / 550, 504 / 619, 436 / 531 |
| Fast share 0.55, verifier speed 0.72 | 489 / 654, 627 / 1,156 | 549 / 640, 622 / 1,253 |

So machines alone can give either release the real figures, although I chose the last row to get them. On one machine, 25,000 tx/s for 200 s with `--work 1` and 17 nodes had a p99 of
466 ms, which rules out a stall that grows with the ledger.

The comparison did find two regressions under Byzantine faults. Nobody had run the old model beside the new one with f silent verifiers.

## Changes, each by itself (model)

| Change | What a log or a trace had shown | Scenario | p99 before | After |
|---|---|---|---|---|
| Idle cores follow the mean of the middle third, count the relieved, and decide the spare checks (`d131377`) | Once slow machines were demoted, the median was a fast one. Cores looked idle, and all late checks were hedged. | The last row above | 640, 1,253 | 657, 732 |
| | | A slow tenth, fast share 0.4 | 1,010, 1,270 | 810, 1,121 |
| | | 36,000 tx/s, fast share 0.4, 16 consensus machines | 1,030, 1,163 | 862, 828 |
| The latest 2% displace failed verifiers from the demoted set (`b38bdca`) | With f demoted, nobody could be relieved. A few slow machines bounded the rate while the mean verifier was 60% busy. | 181 silent verifiers. ccfd265 had 814, 856, 874 | 1,522, 1,511, 1,917 | 604, 649, 600 |
| A request names the supplier, and f+1 such requests decide whom a verifier ejects (`e3c51e4`) | Withheld batches made honest executors late, so faulty ones became the backups. Verifiers then ejected their honest first choices, 232 a second. | Those, with faulty collectors, leaders and executors. ccfd265 had 1,003 in seed 2 | Refusals, 3,900, 3,042 | 2,679, 1,773, 2,208 |
| Repeated ejections end at different times (`f7fa324`) | All 181 returned at once, after 16 s. | Verifiers that delay or withhold, with the same others. Refused of 450,000 | 48,000, 51,000, 102,000 | 31,000, 40,000, 87,000 |
| An excuse is long only without spare capacity (`d46401e`) | [A reader's finding](release-reading.md) | The same | 31,000, 40,000, 87,000 | 0, 40,000, 83,000 |

The second needed no new mechanism, because executors already hedge for a failed verifier at the draw. I had first designed a set of skipped verifiers in the block, and a decline message.

An outage with a fast share of 0.4 is at the slower machines' capacity, and did not improve. One seed in six refuses both before and after. The others had 1,249 to 2,695 ms before and 1,479 to 1,918 after.

## What did not help (model)

| Option | Result |
|---|---|
| No spare checks for a verifier that is itself over 35, 50 or 65% busy | Up to 17 ms worse at the median, and at best 11 better |
| Reliefs 6 or 20 times as long | Up to 54 ms better in a step. A slow tenth collapsed, with up to f demoted. That exposed the median's jump. |
| Long reliefs only for 4%, and only with idle cores (`4578aa6`, removed again) | 10 to 49 ms better at the median on one mix of machines, and up to 23 worse on another |
| Relieving verifiers that report 85 or 92% busy | Worse in every run, mostly with f demoted |
| The plain mean of the reports | 660 ms where the trimmed one has 732, but a faulty third could decide it |
| Executors that offered a recent height count as ready | Byzantine faults: 1,217 to 1,815 ms. Two of three outages were 300 to 400 ms worse, because slow executors kept their verifiers. |
| Hedging for dead verifiers beyond the window | Within the noise |
| Never choosing a verifier's last f suppliers | Equal in eight runs of nine, so it was removed |

## Real processes

Three commits alternated on one set of 62 machines with 138 cores, in three regions 80 ms apart ([runs/u-22a1795](runs/u-22a1795)). They ran 114 verifiers, 7 executors, 7 consensus nodes,
14 collectors and 3 gateways at 4,800 tx/s with `--work 2000`, which loads the verifiers about as on A. The cells are the p99 in ms of seeds 1 to 3, each for 8 to 12 s. Nothing was refused.

| | ccfd265 | 6668e00 | 22a1795 |
|---|---|---|---|
| Step | Lost, 484, 934 | Lost, 604, 958 | 481, 514, 673 |
| A slow tenth | 864, 700, 986 | 1,131, 796, 2,927 | 853, 655, 2,218 |
| A quarter silent for 4 s | 2,490, 1,315, 1,852 | 1,343, 864, 1,792 | 1,209, 902, 1,606 |
| Its longest seal gap | 1,096, 813, 556 | 426, 336, 359 | 433, 472, 349 |

- **Other tenants decide much of this.** They took about 2% of the gateways' time and 9% of the collectors' in ccfd265's second step, and 21% and 25% in its third, whose p99 doubled.
- The third slow tenth is far worse than ccfd265's and is not explained. Its medians stayed near 700 ms, so a part of the load waited, probably at the slow gateway or its authors.
- The figures are those of two generators in three. The third one's files were lost, with the counters and the audits, of which only 22a1795's first was seen to pass.
  Two steps began before their network was ready. The histories of the other seven runs had no violation.

On one machine with pinned cores ([runs/p-1e594b3](runs/p-1e594b3)), every run passed its audit and its history check:

| p99 of three alternating runs (ms) | ccfd265 | 6668e00 | 1e594b3 |
|---|---|---|---|
| f silent verifiers, and three busy loops on one verifiers' core | 615, 652, 617 | 802, 543, 866 | 597, 636, 599 |
| The scenario `mixed` | 635, 485, 646 | 502, 576, 3,359 | 499, 648, 635 |

The changes ran only together on real processes, and not on network A.

## Capacity follows the slower machines (calculated)

Samples are uniform, so a fast verifier cannot take a slow one's work. With 6% demoted, each of C's machines needs 5.25 × 21.3 / 513 × 0.73 ms of a mean core for a transaction.
The slowest of the rest has about 5.4 such cores, which gives 34,000 tx/s. The real network sealed 35,009. The roofline of 52,000 assumes equal machines, and 45,000 needs
either those or fewer verifiers on each slow one.

## What remains

Under Byzantine faults in every role, the model is still worse than ccfd265's. Verifiers that delay their approvals by 800 ms are not late once there is a backlog, so they return and stay.
