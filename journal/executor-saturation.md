# An executor and its workers in saturation

## Problem

Network A sealed 34,600 of 40,000 tx/s. These are the means per executor in that run, with three workers of 8 cores:

| | |
|---|---|
| Cores of the workers | 21.0 of 24; the busiest worker had 7.5 |
| Cores of the executor | 5.0, of which about 1.8 ran contracts, by extrapolation from its 2.45 at 25,000 tx/s |
| Runs per second | 35,600. Reruns were below 1. |
| Jobs that ran twice | 16 of 580 per second |
| Signatures and approvals, from the scheduler's estimates | 0.7 and 0.2 cores |

A run cost the workers 654 µs in all at 25,000 tx/s. So 40,000 need 26.2 cores. Workers can supply about 22.5, and the executor would have to add
3.7 to its own 3.6 and its network's. **The roofline of these 32 cores is thus about 40,000 tx/s**, without any margin.

The executor's cores took one speculative job at a time, because their limit was sized for urgent jobs. They idled during each signature check,
and after each job they copied one from a worker although a backlog was waiting.

## Measured

`bench/executor.sh ./remint 21000 5000 0-5 6-11 12-25 26-31` on an idle machine, in three alternating rounds. The executor runs contracts on
3 of its 6 cores, so it has less to gain than with 5 of 8, and its worker is on loopback.

| | Runs per second | Jobs that ran twice, per second | Worker's cores, of 6 |
|---|---|---|---|
| Before | 14,853, 15,881, 15,641 | 12.2, 9.7, 9.5 | 5.91, 5.91, 5.92 |
| **A second local job** | 15,314, 16,175, 16,491 | 0, 0.8, 0.3 | 5.93, 5.93, 5.96 |
| Also twice the workers' queue | 15,343, 16,174, 16,277 | 1.3, 2.3, 1.5 | 5.87, 5.96, 5.95 |
| Also one more thread than cores on the worker, instead | 15,299, 15,565, 16,405 | 0, 0.2, 0 | 5.85, 5.83, 5.87 |
| All three | 15,897, 15,305, 16,541 | 2.3, 0.7, 1.6 | 5.88, 5.82, 5.89 |

The measured version allowed a local queue of 14 ms. The committed one allows one job and 4 ms, which is also two jobs.

My guess was that a worker with every thread busy polls its sockets too rarely and runs dry. It does not, so the last three rows were
dropped. The longer queue may still help with a real round trip, which was not measured.

## The serial limit

A profile at 20,000 tx/s with `--work 1`, on a busy machine, had 49 µs per transaction: 7.9 for the trie, 5.4 for the event loop, 4.5 for loading
keys, 4.1 for BLS and 2.0 for the serial commit. That repeats [the earlier finding](executor-cpu.md) that no part dominates. Nothing was changed.
