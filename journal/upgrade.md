# Upgrading from `beb5572`

The work on latency added fields to offers, votes, shares, approvals and jobs, and kept the ALPN name `remint/1`. Each case
below was run once with both binaries, on one machine with 4 consensus nodes and 4 executors.

| Case | Result |
|---|---|
| All nodes restarted together, in either direction | Sealing resumed, and a sampled audit from genesis passed. |
| One of 4 consensus nodes upgraded | Ordering continued. After 10 s that node's `/readyz` answered 200, and it had logged no warning. |
| Two of 4 | Ordering stopped at height 942. It resumed when the rest were upgraded, and nobody was convicted. |
| New gateways with old nodes, and the reverse | 2,400 of 2,400 transactions and 160 of 160 reads were answered. |
| New Go client with old gateways | A latest-height read failed at its timeout with `unimplemented`. A past read, a submission and a list worked. |
| Old binary on 16 collectors' `Spool` stores | All started, and 41,395 transactions sealed. Both binaries link the same Pebble. |
| Old binary on a new `cluster.json` or load report | `unknown field` |

A new ALPN name would make the two versions refuse each other with a logged reason, but the restart would still have to be
simultaneous. Wire formats were frozen for the release, so the changelog states the order instead. The next change of a
message must raise `protocolVersion` in package `transport`.
