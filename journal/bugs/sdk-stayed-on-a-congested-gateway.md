# The SDK stayed on a congested gateway

**Found by** a model tester, in the [fix for slow links](sdk-bursts-collapsed-on-a-slow-link.md). No release had it.

**Symptom.** The first gateway delivered 20 kB/s, and the second was fast. Up to all of 1,000 reads, and all of 200 payments, timed out after 30 s.

**Cause.** Arriving bytes restarted the timeout of a batch from the first attempt on, so no other gateway was asked.

**Fix.** They restart it only if every other gateway has failed recently, much as in Go. Both bursts take 3.4 s.

**Test.** `transfers.test.ts`.

**Cost.** On the client's own slow link, the first attempts are wasted: 3,000 payments download 32 MB instead of 25 MB.
A failure is recent for about 35 s, so a congested gateway can hold a batch for that long after the only other one has recovered.
