# A stall in a surge caused refusals, and an overload's onset waited for 7 s

**Found by:** Model testers, in the limiter's test pipeline and with real processes.

**How it showed:** A stall of 2 s at 84% of the capacity refused load in 2 of 20 runs. An overload whose seals came in bursts had an admitted p99 of 3 to 7 s. A gateway that took over another's clients queued them for 0.9 s.

**Cause:** The limiter judged by the wait, less an allowance for stalls. The gaps of a busy pipeline raised that allowance, and the samples around a real stall lowered the gateway's own rate.

**Fix:** None. [A limiter that judged by the excess of the arrivals](../admission-pace.md) passed the tests below, but [refused load after ordinary faults](pace-refused-within-capacity.md), and was reverted.

**Tests:** `admission.TestLongStallInASurgeCausesNoRefusal`, `TestSlightOverloadWithBurstsOfSealsIsRecognized`, `TestOnsetWithBlocksSealedTogetherMeetsTheWait` and `TestTakeoverInAnOutageIsHardlyQueued`. They are expected to fail.
