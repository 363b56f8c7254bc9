# A catch-up from ten executors fills a slow link with duplicates

**Found by** an independent model tester, while checking [the fix for four executors](duplicate-pulls-fill-a-slow-link.md) on real processes.

**Symptom.** With 10 executors, a gateway that needs 2.6 Mbit/s and was stopped for 30 s never caught up on a link of 6 Mbit/s, and not always on 10.

**Cause.** There were two. Parts differ in size, and among ten executors one was usually timely, or twice as fast, because its last part was small. It then repeated
the request for a large part. Also, pushed seal records arrived after the statuses that announce them. The follower took each for a gap, and requested all records
up to the tip, again for each new height and after each timeout. The replies delayed the pushes further.

**Fix.** While f+1 executors are replying late and 2f+1 were recently late, a node with a backlog repeats a pending request only after twice the (f+1)th highest
latency. With over four executors, each late one then has a single open request. A follower measures the latency of each consensus node's replies. While a node
whose last reply was late owes another, it gets at most one request per twice that latency, or per 8 s. All timeouts are unchanged.

**Rejected.** Fixing only the parts (real processes): the seal records took the freed rate, 106 MB against 43 MB of parts. One bound for all late executors
(reasoned): faulty ones could hold all of it. Three or four times the latency (simulated): the lag near the tip grew with four executors.

**Tests.** `TestGatewayCatchesUpFromTenExecutorsOnALinkWithLittleSpareRate` and `TestLateSealRecordsAreNotRequestedRepeatedly` each fail without their half of
the fix. On real processes, the gateways on 6 and 10 Mbit/s had caught up within 50 s of their restart.

**Cost.** During a catch-up on a saturated link, a silent executor holds a part for twice the link's latency. Late pushes still cause some duplicates. In the
simulator, a follower whose connections carry twice the rate of their pushes was still 66 seal records behind a minute after a stall, and one with 2.5 times
caught up. A gateway with ten executors on 1.5 times the rate of its parts was up to 90 heights behind, and 124 with three of them silent.
