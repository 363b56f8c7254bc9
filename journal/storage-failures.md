# Storage failures

## Problem

The manual said that a node stops when a write fails, and that its last log line has the cause. On `198a0f1`:

- A node restarted on a full disk never left `pebble.Open`, which waits for the flush of the replayed log. Pebble retries a
  failed flush for ever. The role's constructor runs before the event loop, so nothing observed SIGTERM.
- Pebble reports a corrupt table through `Fatalf`, which panicked. In a gateway's handler, net/http recovered the panic. A
  corrupt blob file gave only an error, which the handler passed to the client. The gateway stayed ready in both cases.
- A failed log write did stop the node, but by a panic, so the last line was a stack frame. The test searched the whole log.

## Options

| Option | Result |
|---|---|
| Call `Env.Fail` at every read site | Reasoned only. Each new handler can omit it, and background errors have no call site. |
| Route the store's errors to `Env.Fail` | Reasoned only. The orderly stop waits for the constructor, for pending work and for `Close`, each of which can wait for the flush that never succeeds. Other goroutines log meanwhile. |
| The store reports every failure to one callback, which exits | Chosen. Every role already recovers from SIGKILL. The callback takes the log's lock and keeps it, so its line is the last. |

Pebble's event listener and logger were not enough, from reading its source: it calls `panic` directly after a failed write
or rotation of its log, and a delayed flush rotates the log on a goroutine of its own. A wrapper of the file system therefore
reports a failed create, write, sync or close before Pebble sees it. Failed preallocation stays ignored, as in Pebble.

A signal during the start uses the same argument: `launch.Run` returns without waiting, and the process exits. Passing a
context through the loading of the genesis, the checkpoint and the archive would have covered only the loops that check it.

## Cost and limits

A transient error in a compaction now restarts the node instead of being retried. Corruption is found only when the block is
read; there is no scrubbing. A disk that hangs without an error is not a failure here. Other panics in an HTTP handler are
still recovered, because exiting would let a client that finds one stop every gateway.

## Measured

With `RLIMIT_FSIZE=0`, a restarted consensus node exits with status 1 after one log line.
An executor that was loading 3,000,000 accounts exited 30 ms after SIGTERM, against 1,660 ms before (one run each).
