# A collector with a hung disk counted as present

**Found by** an independent model tester.

**How it showed.** The file system of one of four collectors was frozen. A minute later another collector's `/readyz` answered 200. Stopping that
one halted all payments, and the diagnosis reported no stall.

**Cause.** A collector or verifier was present if it answered a query, and queries were answered from a cached report, off the event loop.

**Fix.** Readiness [asks whether a peer serves](ready-while-a-peer-catches-up.md), which passes through its event loop. A collector, executor
or verifier now also answers the query of a diagnosis only if that loop responds within 2 s. Asking whether it serves was rejected there: during a stall
of another stage no collector serves, and the diagnosis would name them all.

**Test.** `launch.TestAnswersToPeersFollowTheEventLoop`.

**Cost.** One call on the event loop for each query, at the priority of bulk messages.
