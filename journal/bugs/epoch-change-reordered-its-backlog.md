# A change of epoch delayed its oldest transactions most

**Found by** a model, in a benchmark of 900 nodes.

**Symptom.** At 25,000 tx/s, a change gave a p99 of four times the healthy one. In the simulator, a change refused transactions if clients sent copies.

**Cause.** Credit, the choice of authors and the hold for copies restarted with the epoch. The backlog exceeded the debt limits, and its retries lost their order.

**Fix.** All three carry over, and the backlog leaves in order. [epoch-change-latency](../epoch-change-latency.md) has the trace, the options and the limit.

**Test.** `TestBacklogOfAnEpochChangeKeepsItsOrder`, and the tests of each part in `routing`, `collector`, `availability` and `epoch`.

**Cost.** A forged transition delays the genuine one of the same result by one check.
