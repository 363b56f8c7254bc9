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
