# The onset of an overload admitted requests that had queued for 2 s

**Found by:** `dropday.TestAdmittedWaitIsBoundedInOverload`, after an unrelated commit shifted its random draws.

**How it showed:** At 1.5 times the capacity, the admitted p99 exceeded its 2 s in 6 of 16 seeds of the model, and reached 2.75 s.

**Cause:** Before its first refusal, a gateway served the newest first and kept the oldest for about 1.8 s. When the other gateways began to refuse, it got their slots and
admitted those. Gaps of up to 0.3 s between large blocks also counted as stalls, which raised the limit and the wait in the pipeline to 1.6 s.

**Fix:** Without a stall of 0.35 s or an unloaded wait above 0.5 s, gaps do not raise the limit, and the newest go first once the oldest would take 1.4 s. A request
that would take 1.9 s is then refused, unless the network's seal rate has just risen by 12%, as that of a cold pipeline does.

| Rejected (all measured) | Why |
|---|---|
| The shorter timeout whatever the seal rate does | A cold step and some outages were refused. |
| Passing over stale requests while the pipeline is full | The next dip admitted them, with a p99 of 3.1 s, and outages were refused. |
| A rise of 10%, or of 15% | Noise passed as a rise in the model, or more cold steps were refused. |
| A least stall of 0.25 s, or of 0.4 s | 3 of 24 new seeds of the model exceeded 2 s, or a cold step was refused. |

**Test:** `admission.TestOnsetOfOverloadAdmitsNoStaleRequest`, and the model's test, which is unchanged. Seeds 1 to 24 now have 1.4 to 1.8 s, and 1 to 8 have at most 1.5 s at three times
the capacity. Of three other seeds that an earlier version had failed, seed 28 still has 2.04 s. It is the only one above 1.83 s among seeds 1 to 40. Its trace shows a real gap
of 0.5 s between seals at the onset. Requests queued for 0.63 s through that stall, as they must, and then took 1.64 s in the pipeline.

**Cost:** Refusals begin earlier at a low latency: in the test pipeline after 8 s at 1.15 times the capacity and 2.2 s at twice, where the manual had 15 s and 3 s. A cold
step to 90% of a capacity that varies by 30% is refused in 8 of 60 seeds instead of 6, and one to 83% in 1 instead of none. The thresholds are fitted to these two
models, and nothing ran on separate machines. For its first seconds an overload looks like a cold step, so 2 s remains a percentile and no bound.
