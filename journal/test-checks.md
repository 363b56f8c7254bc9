# Checks that could not fail

## Blame

The real-process tests searched the logs for a line that blames an honest peer. Six sites logged in their own words, and the
pattern missed two of them. Five more sites rejected or banned a peer for invalid data without any line.

All eleven now call `node.BlamePeer`, which counts `remint_peer_faults_total`. The metric alone is not enough: it restarts with each
process and epoch, and most scenarios kill nodes. Reading it before each kill would change the scenario's timing (reasoned
only). So the check takes the union of the metric and the function's one log line, and fails if the metric names a peer that
the log lacks. One test requires that a forging collector appears in both. Its first version timed out, because collectors
assemble certificates for others only between distant sites.

## Races

CI never used the race detector, and `go test -race` alone does not instrument the nodes, which are separate processes. The
harness now builds them with `-race` and `halt_on_error=1`. A race inserted into the host failed a scenario with exit status 66.

| Run, on a shared machine | Time | Races |
|---|---|---|
| All packages but the system simulation and the process tests, on 8 cores | 174 s, and 19 minutes of CPU time | 0 |
| The four scenarios of CI | 40 s | 0 |
| 15 further scenarios, random faults among them | 102 s | 0 |

That CPU time would add about 9 minutes on 2 cores, so CI runs these steps only with at least 16.

## Tests replaced with the scheduling of verification and admission

A second reading, by a model that wrote neither, compared them with those of 198a0f1. The figures are from the scripted tests.

| Released test | What was lost | Now |
|---|---|---|
| `TestBusyVerifiersAreNotReplaced` | A busy third is no longer never replaced. Verifiers report their queue before the draw, and acknowledge nothing afterwards, so an unreported backlog equals silence. | `TestBusyThirdCausesBoundedReplacements` has the old workload. Its 4 chunks take 91 executions instead of 84, and the test allows 20 more. With 8 or 20 chunks it allows none. That is acceptable: a faulty verifier could abuse the acknowledgement to stall. |
| `TestReplayedRequestsDoNotStarvePushes` | A push was among the first 3 tasks. Up to 64 requested chunks now go first, because honest replacements come in bursts and hold up the lowest height. Afterwards pushes get 3 turns in 4, however many nodes send requests. | `TestReplayedTicketsDoNotStarvePushes` sends real messages again. It keeps the old limit for replayed pushes, and pins 64 for requests. **One faulty consensus node can use the whole burst.** Its effect on latency was not measured. |
| The case `sample` of `TestInvalidPushIsIgnoredAndEndsLease` | A push beyond the base stage is valid, because plans skip verifiers. | Safe: consensus nodes count an approval only in the stages that contain its rank. |
| `TestOverloadWithDuplicatesSealsCapacity`, `TestOverloadKeepsThroughputAndRecovers` | The maximum wait had become a p99. The bound on the backlog, the recovery after copies and the capacity of 100,000 tx/s were gone. | Restored in `TestSteadyOverloadBoundsEveryWaitAndEnds`, with 2 s in place of 3.5 and 4 s. |
| `TestIdleGatewayRefusesSpillover` | An idle gateway took at most 256 of a burst of 10,000 during an overload, and refused the rest. Its replacement covered only a lasting spillover. | Restored in `TestIdleGatewayRefusesBurstDuringOverload`, with the same 256, after [a fix](service-rate.md). Before it, the burst waited up to 15 s at a capacity of 10,000 tx/s. |

Three further admission tests asserted internals of the removed estimator. `TestShortStallIsAbsorbed` has a successor with less spare capacity.

The same review recomputed the escape probability over the union of the released and the current stages, for 992 pairs of verifier and demoted
counts, from 1 to 2,000 verifiers. The worst was 2^-30.06, with 100 verifiers of which 4 are demoted. Every released stage implies a current one.
