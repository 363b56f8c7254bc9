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

A silent halt is worse than a refusal with a logged reason, so the protocol version is now 2. The price is that gateways must
restart with the nodes, although their messages were compatible. Speaking both versions was rejected (reasoned): it would keep
the slower voting and sealing paths in the code.
