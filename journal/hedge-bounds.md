# Bounding hedges on unequal machines

## Problem

Network R had hidden the executors' load, so network E of `bench/hosts.sh` gives each of their cores about the pushes of network A, on 158 cores. It ran the
[fix for late pushes](late-pushes.md) alternately with ccfd265. The cells are the p99 of the worst 10 s in ms, one run each. The timelines are in [runs/e-11000](runs/e-11000) and [runs/e-7500](runs/e-7500).

| Load, and seed | Version | Step | A quarter silent | A slow tenth |
|---|---|---|---|---|
| 11,000 tx/s, `--work 400`, 1 and 2 | ccfd265 | 1,750, 1,066 | 4,571, and 10% refused | Cut off |
| | Near 2ededc8 | 2,337, 1,317 | 6% and 12% refused | 3,508, 1,938 |
| 7,500 tx/s, `--work 500`, 3 | ccfd265 | 711 | 2,122 | 1,066 |
| The same, 3 and 4 | 2ededc8 | 910, 1,060 | 1,707, 2,742 | 922, 1,981 |

The first load was too high for these machines. The step is slower because a collectors' machine of 2 cores saturates: collectors use 20 to 30% more CPU than those of ccfd265.

The outage's onset was shorter than with ccfd265 on the same seed, but its backlog did not drain. The trace showed 30 to 41 checks per chunk, where about 25 were planned. Half of the
verifiers' machines were saturated, and the others were idle, with checks a fifth as long. The model's machines are much more alike.

## Reproduction

A temporary patch gave the model two kinds of processors, with 0.45 to 0.85 and 1.0 to 1.3 times the mean cost, and made messages about 1.6 times as costly. That network E collapsed
in an outage at 9,000 tx/s, with up to 105 checks per chunk. Each row below adds to the one above. The cells are the p99 in ms, or the refused and unanswered transactions of 126,000.

| Change | What a trace or a log had shown | E at 9,000 tx/s, two seeds | A's outage, two seeds |
|---|---|---|---|
| None | | 6,884; 62,000 lost | 1,787, 3,865 |
| Count late checks, not verifiers, against the idle cores. Progress lasts 400 ms. Compare with two thirds, not the median. | After a return, the median looked idle, and every late check of a backlog was hedged. | 1,520; 49,000 lost | 1,905, 1,761 |
| An excuse lasts 4 s once 2% are ejected | Gateways admit a backlog of 3 s, which all waits at the slowest machines. They were ejected after 1 s. | 1,548; 36,000 lost | 1,903, not run |
| The silence margin is twice a verifier's longest recent delay | Most ejections were of *silent* verifiers on saturated machines. On real ones, 60 verifiers paused about 60 times for over 50 ms. | 697; 24,000 lost | 1,570, 1,824 |
| **Deadlines and hedges only for the first 8 open results** | Each passing suspicion of a verifier hedged its chunks in all of up to 100 results. | 697, 2,389 | 1,566, 1,508 |

A window of 4 had 867 and 7,294 ms on E, and seal gaps of 500 ms on A. With 8, the hedges of an overload fell from 14,800 to 3,900 a second.

The window is the only structural bound among these, and the design notes had asked for one. It should have come first: the other three remove causes of false suspicion, which cannot all be known.

## Costs and limits

- The wider margin finds slow machines later in the model, where they used to count as silent: a p99 of 906 ms instead of 734, in one seed.
- Verifiers that approve steadily but late go unhedged at peak load, for 1.2 s, or for over 4 s once 2% are ejected (reasoned).
- An overload of twice the capacity on that network E still seals well below the capacity, with up to f verifiers demoted. A budget of hedges was only reasoned about: executors would spend it on different chunks.
- The patch of the model was not committed, because it is a worst case and not a calibration. These changes did not run on network E again.
