# Backfill and readiness

## Problem

An executor was ready as soon as it had a snapshot. Emptying each executor's disk in turn, and waiting for `/readyz` as the
manual said, left heights 1 to 1,135 on no executor. A gateway still had them and could not give them back. Reading the
code showed three more faults of that kind:

- The backfill took 64 heights at a time from the top, lowest first, and so stopped for good at the first height that nobody
  had. It lost everything below a gap, and up to 63 heights above it.
- The extent had room for two ranges, so a second snapshot forgot the first range.
- Records came from consensus nodes and parts from executors, so a node with the whole block was not enough.

## When is a node with missing heights ready? (reasoned)

| Option | Fault |
|---|---|
| Never | After a loss, or if all others prune, no executor is ever ready and no upgrade can proceed. |
| After some time without progress | A partition from the last holder looks like a loss. The operator then empties that holder. |
| When all but f executors deny having them | The last holder is always within f. |
| **When every other executor denies having them** (chosen) | A dead or lying executor keeps the node unready, but only while heights are missing on all honest ones. `/readyz` names it. |

A gateway uses "all but f", because a load balancer reads its `/readyz` and one executor must not remove every gateway.
Claims of gateways never count, because anyone can make them.

## Fetching (reasoned)

My first plan was to let gateways answer `PartRequest`. That admits 16 MiB messages from every anonymous connection, and
they are buffered before any handler can refuse them. Whole blocks in fragments of 128 KiB, reassembled only for the one
open request, cost at most 64 MiB whatever the number of gateways. The same exchange replaced the backfill from executors,
which removed a second window and the dependence on consensus nodes.

An executor that is behind and gets no block for 3 s uses it for its next heights too, so one gateway can restore a network
whose executors all lost their disks. A false claim costs one timeout of 5 s, or one failed verification and a pause.

## `prefer_snapshot`

The cost model picks a snapshot only from about 20,000 heights or 2,000,000 transactions, which is why no test on real
processes had ever reached this code. The setting skips the comparison at a start. It also suits a node on a slow link,
which the model does not know about. Its gain there was not measured.
