# A node waited for the reader of its log

**Found by** a model tester.

**Cause.** Each line was written on the calling goroutine, so a full pipe blocked the event loop and the exit. A closed pipe raised SIGPIPE.

**Fix.** Package `logqueue` queues 1 MiB and drops the rest. An exit or an upgrade waits for it for at most 1 s. The alternatives were only reasoned about: a non-blocking descriptor also affects
the processes that share it, and a write with a timeout lets a slow reader delay each line. The runtime still writes a panic directly, and the lines then queued are lost.
