# Tests that were weakened after a failure

A model that had changed none of these tests judged them. An assertion or schedule is back if it checked a promise. One that only measured speed stays as it is.

| Admission | Verdict |
|---|---|
| Stalls within 1.1 s of a step were skipped | A promise. Restored, and [it failed](stall-after-step-refused.md). |
| Outages of gateways in six regions were skipped, and a failover during a stall was deleted | Promises. Restored, and they pass. A stall of 5 s, the longest that the manual allows, has a test now. |
| The bound of 2 s on every wait in a steady overload, its end, recovery from a long stall, and new clients | Promises. Restored in `admission/overload_test.go`, and they pass. |
| The end of an overload at each latency up to 4 s | A promise. Restored with 15 round trips where that exceeds the former 20 s: the longest takes 25.5 s. |
| The backlog of a light load in a long stall, and a burst at an idle gateway | That they are bounded is a promise. Restored with the limiter's own bound of 5 s, instead of 4 batches and 1 s. |
| The time of the first refusal | Speed. But the remaining assertion also held without any refusal, so one is now required from 1.5 times the capacity. |
| The p99 with the onset, and the throughput with rare blocks | Speed. |
| Load reports, the shedder, copies as a load of the test pipeline, and a burst of 10 s of the capacity | Their mechanisms are gone, or the load is an overload. |
| A step while the unloaded wait rises from 0.4 to 4 s | Not restored, and it is refused. A gateway cannot tell it from a loss of capacity. A step at a steady 4 s refuses nothing. |

| Verifiers and routing | Verdict |
|---|---|
| No slow verifier stays demoted | A promise. The scenario `slow` never ends, so `slowdown` checks it, and passes. That slow verifiers are not demoted at all was a policy. |
| The demotions of verifier 3 | A promise. Restored beside verifier 0, with the documented jitter and the same tolerance. |
| A silent verifier is replaced | A promise. `sealing.TestSilentVerifierIsReplaced` passes with 4, 16 and 76 verifiers. |
| Rerouting from a silent cluster | A promise. A cluster that was always silent rightly gets nothing, so `TestGatewaysRerouteFromClusterThatFallsSilent` pauses one under load, and passes. |

`TestFloodingCollectorsDoNotDelayPayingTransactions` was itself wrong: in 1 of 48 runs no gateway was ready at its first submission, so the client's retry used 1.5 of the 3 s. It now
waits up to those 1.5 s for the gateways before its first submission, and is otherwise unchanged. In 30 shifts of the random draws, the longest answer took 1.7 s.
