# An overload that answered nothing was not reproduced

**Found by** a model, in one run on separate machines that [sealed 5% of its load](../late-refusal.md). Its timeout was about 4 s, so later answers were not counted.

**Question.** Can an overload leave a transaction without an answer, also one that is in doubt because its gateway failed?

| Run | Result |
|---|---|
| Model `small`, 3 gateways, five times the capacity for 14 s | No timeout. 10,400 to 19,700 receipts per second after the first, and an admitted p99 of 1.4 s. |
| The same, with a quarter of the machines off for 4 s | No timeout. One second had 1,744 receipts, and the rate returned after the outage. The p99 was 1.7 s. |
| Real processes, 4 gateways, `uniform` at 3,000 tx/s for 40 s. One gateway is killed or paused every 5 to 7 s, five times. | 120,000 answered and none timed out after 90 s. The p99 without refusals was 43 s. |
| The same with `hot-sender` at 1,500 tx/s | 60,000 answered, with a p99 of 72 s |
| `contested` at 1,500 tx/s, without faults | 60,000 answered, with a p99 of 24 s |

The real runs shared a machine with a load average above 200, and sealed only 90 to 140 tx/s. That is below the one batch per second that each gateway assumes, which
probably explains their long waits. They show that every transaction is answered, and not how soon.

**Result.** No change. The original run needs separate machines and was not repeated.
