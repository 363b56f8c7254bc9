# The jobs of a committee, and one scale of health

## Problem

`protocol.Committee` had 99 methods, from the bytes of a vote to the choice of combiners. Four places classified a node's health:
the consensus heartbeat, the flags of `outage.Progress`, the answer to a peer's query, and `/servingz`, which listed by name the
errors with which a node still serves.

## Options

All were reasoned about, and only the chosen ones were built. No benchmark was run.

| Question | Chosen | Rejected |
|---|---|---|
| Dividing `Committee` | Nine value types of 3 to 16 methods. `Committee` keeps 22, and one accessor for each type. `Statements` and `CombinerSchedule` hold only their own data, and the others point to the committee. | Embedded types: no caller changes, but every method remains one of `Committee`. Copies of the members in each type: tests and tools edit a committee's parameters, and the copies would go stale. |
| Health | A reason for not being ready carries a `health.Level`, and each consumer has a threshold. A consensus node answers a query with one call on its event loop instead of two. | A status type in place of each role's `CheckReady` error: the same information, with changes in every role. One transport for heartbeats and queries: heartbeats report a change within 250 ms, and readiness must ask after its own call began. |
| The differences between rules versions | They stay beside the operation that they affect. | A file for each version: most differences are one condition within an operation, which would gain a hook and lose its context. |

The `health` of package `simplex` stays separate. It ranks peers as leaders, and so affects the protocol, which a `health.Level` never does.

## Code that looks as if it served only old programs

| Code | Why it stays |
|---|---|
| `holderCounterKey` | Only rules version 5 writes it, and its stored ledgers must replay. |
| Optional trailing fields of `Keyring` and `Drop`, and the peaks among the voids | They are stored formats, and clients of `d3b75baa` decode them. |
| `readNamedVersions` | It reads the files of later releases. |
| `RulesVersion.IsZero` | It is one line, and the bytes of the files of rules version 1 would change without it. |
| `old_evidence.go`, `old_signatures.go`, `checkpoint_migration.go` | They open the stores of earlier releases. |
