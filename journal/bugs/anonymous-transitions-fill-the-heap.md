# Anonymous transition notices filled the heap

Suspected by a model, and measured with real processes on loopback.

**How it showed.** 480 anonymous connections, which take 8 addresses, sent forged notices of 499 KiB to one of four consensus nodes.
The others changed the epoch meanwhile. The control sent the same bytes with an unknown type, which a node discards. The machine had
a load average of 115 to 170, and each node two threads, so the times are rough. Lists give one value for each run.

| Traffic | Peak memory before (MiB) | After | Lag of the node's epoch before (s) | After |
|---|---|---|---|---|
| None | 71 | | 0.0 | |
| Notices | 641, 601 | 168, 160 | 6.1, 6.8 | 0.0, 0.6 |
| Notices without their last byte | 419, 425 | 112, 104 | 0.0, 0.1 | 0.0, 0.0 |
| Notices below 128 KiB | | 285, 287 | | 0.5, 0.4 |
| Control | 120, 120 | 123 | 3.3, 0.0 | 0.4 |

**Cause.** Only the verification was limited to one anonymous notice at a time. Each connection could still buffer and decode one, at
four times its lane's budget, which tripled the node's soft memory limit of 200 MiB.

**Fix.** A control message of an anonymous peer above that budget needs one of 16 slots, which addresses share, and is otherwise
discarded unread. Refusing all of them was rejected, because a restored node learns of a large change only from such peers.

**Limit.** Any flood of bytes costs CPU time, for which the manual names a firewall. Each continuous one, the control included, made
the commands and votes of a change take 6 to 8 s instead of 2 s.

**Test.** `transport.TestAnonymousPeersShareTheSlotsForOversizeMessages`.

**Cost.** One comparison for each message. 16 addresses can keep a large transition from a node that knows none of today's members,
as a flood of forged ones already could. `membership join` is not affected.
