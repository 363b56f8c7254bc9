# The capacity by the cores of verifiers and workers

## Question

Does the ledger grow when cores are added? Doubling those of the verifiers and workers should give 1.8 times the capacity.

## Method

`bench/scaling.sh` starts one network with 80 verifiers and 4 executors with a worker each, and `--work 5000`. It pins each verifier to one of 5, 10 and then 20 cores, and each worker to one
of 1, 2 and 4. All else shares 8 further cores, of which the nodes used 2.2 to 4.2. Each size is offered 110 tx/s for each core, for 10 s after a warm-up of 5 s.

The figure is the sealed rate in saturation. A search for the highest rate with a p99 under 1.5 s would have taken several runs for each size.

## Results

Three alternating runs on 32 virtual AMD EPYC cores. Each audit passed. The host was contended in the first run of d3b75baa and the second of 39339403.

| Cores | Commit | Sealed tx/s | Checks per transaction | Verifiers' busy cores | Admitted p99 (s) |
|---|---|---|---|---|---|
| 6 | 39339403 | 312, 286, 414 | 21.3, 23.2, 16.6 | 5.0, 4.9, 4.6 | **10.0, 8.2, 9.5** |
| | d3b75baa | 291, 320, 235 | 19.6, 17.5, 20.5 | 4.3, 4.2, 4.0 | 3.3, 3.5, 3.0 |
| 12 | 39339403 | 695, 730, 816 | 16.3, 16.1, 15.6 | 7.3, 7.9, 8.3 | 2.1, 1.9, 1.9 |
| | d3b75baa | 625, 664, 555 | 19.8, 20.8, 18.8 | 8.7, 8.8, 7.7 | 2.2, 2.0, 3.1 |
| 24 | 39339403 | 1,634, 1,700, 1,761 | 16.0, 16.2, 15.8 | 16.6, 18.1, 17.9 | 1.7, 2.0, 1.9 |
| | d3b75baa | 1,646, 1,616, 1,594 | 16.3, 17.0, 17.3 | 18.3, 17.1, 18.3 | 2.1, 1.9, 2.1 |

The medians grow 2.3 and 2.3 times, and 2.1 and 2.6 times for d3b75baa. The worst pair of a run is 2.0. **Growth above 2 is no merit:** the smaller sizes make more checks, or leave more of
their cores idle, and 80 verifiers have the same fixed cost at each size. The contract dominates, so the cheaper checks since d3b75baa hardly show.

**With 6 cores, the newer commit's admitted transactions waited three times as long.** That size runs first, so a new network meets twice its capacity in its first second, with 16 verifiers on each core.
In a repetition on a busy machine, the gateway refused nothing for 14 s while the waits rose to 10 s, so admission noticed the overload late. Why was not traced. The sealed rate is counted until the last receipt, so these waits also lower it.

## Baselines

`bench/cometbft/pinned.sh` ran for 6 s with the same contract, on loopback, without emulated round trips.

| Validators of 6 cores | Offered | Committed tx/s | Share of the time in execution |
|---|---|---|---|
| 1 | 11,000 | 11,000, 10,380, 10,826 | 0.94, 0.94, 0.93 |
| 4 | 10,000 | 9,284, 9,439, 9,275 | 0.89, 0.90, 0.87 |

The single validator was only just saturated, so it might reach 11,700. At 71 tx/s for each core, Remint needs about 150 cores to match it. That is an extrapolation, and the 546 verifiers
and 10 executors of the reference network run each transaction about 33 times instead of 20.
