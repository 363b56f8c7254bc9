# Paced admission refused load within the capacity

**Found by:** A model tester, with real processes at 80cba881. No release had the bug.

**How it showed:**

| Case | 80cba881 | 13a15b7b |
|---|---|---|
| A site fails under light load, and 800 tx/s follow 12 s later: refusals of 12,800 | 5,401 and 9,440 | 0 and 953 |
| A stall of 2 s early in a step to 600 tx/s: admitted p99 | 8.6 s | 3.4 s |
| A light client beside a flood: refusals | 13 to 16% | None |
| Bursts of 0.7 s of work, from 6 s after a flood: runs with refusals | 3 of 4 | 0 of 3 |

**Cause:** The limiter took a rate that it had set itself for the capacity. Only a probe in an overload raised its unloaded wait, so an empty but slower pipeline counted as congested for ever.
The protection of light clients needed a full window, which the pace rarely reached. The clock that ends an overload stopped in an idle gateway.

**Fix:** Commits aa3b04d2 and 80cba881 are reverted, after [two repairs had failed](../admission-pace.md#why-it-was-reverted).

With the restored limiter, one run of each case in real processes refused nothing within the capacity, and the stall had a p99 of 3.4 s.

**Tests:** `admission.TestStepAfterRiseOfLatencyUnderLightLoadRefusesNothing`, `TestBacklogOfEarlyStallDrainsAtOnce`, `TestBurstsOfLightClientAreAdmittedDuringFlood` and `TestBurstAtIdleGatewayAfterOverloadRefusesNothing`. All fail at 80cba881.

**Cost:** In an overload on the same machines of network H, main with the pace sealed 57,600 tx/s at an admitted p99 of 1,474 ms, and 832d8504 sealed 53,500 at 2,122 ms. The restored limiter has not run there with the other changes of main.
[The bugs that the pace had fixed](stall-in-a-surge-refused.md) are open again.
The restored limiter also refuses after a rise of the latency, but far less: in the test pipeline, 702 of 12,000 after a rise from 0.1 to 0.7 s, against 6,481. `TestStepAfterLargeRiseOfLatencyRefusesNothing` is its expected failure.
