# Duplicate pulls fill a slow link, and a node never catches up

**Found by** an independent model tester, on real processes with rate-limited links.

**Symptom.** At 700 tx/s a gateway needs about 2.6 Mbit/s. After a stop of 30 s, one on a 6 Mbit/s link fell ever further behind, and one on 10 Mbit/s
received three times the bytes of its blocks. Executors did the same in the simulator.

**Cause.** A node opened 32 requests per executor, with timeouts that ignore the link's rate. A request that timed out no longer counted, and its part was
requested from another executor while the first reply was still queued. The wait also looked like a stall, so the node fetched the same heights as whole blocks,
and an executor gave up its catch-up. Near the tip, a gateway's pushes arrived after their seals and were pulled as well.

**Fix.** The timeouts are unchanged. A `pullQueue` per executor counts each request until its reply arrives, against a limit that starts at 8, halves with a
timeout down to 2, and grows with timely replies up to 32. An executor with an overdue reply is asked last instead of being banned. It repeats a request only if
it has answered in half the time that this request has taken, whereas a timely executor repeats it at once. A silent one gets a single probe after 1 to 16 s.
While f+1 executors are replying late, the wait is no stall, and a gateway with a backlog cancels its lease.

**Rejected.** A timeout derived from the latencies of all executors (reasoned only): slow ones would delay the failover to fast ones. Forgetting requests after a
silence (simulated): it diverged once one part took longer than that silence. A first limit of 32 (simulated): the lowest height came too late in the burst.

**Tests.** `TestNodeCatchesUpOnALinkWithLittleSpareRate` fails without the fix. `TestPullsFailOverFromAFaultyExecutorAfterOneTimeout` and
`TestPullsResumeAfterAllRepliesWereLost` pass with and without it.

**Cost.** A catch-up on a fast link needs two more round trips to reach 32 requests per executor. A gateway whose pushes arrive after their seals still receives
some parts twice, and stayed up to 13 heights behind in the simulator, on links of 1.5 and 2 times the needed rate.
