# Concurrent settlers raced for every step

**Found by** an independent model tester. A [first fix](wasted-submissions.md) kept the promise of "about a quarter more fees" only for a few settlers.

**Symptom.** 10 settlers of 40 entries paid about 1.7 times the 42 necessary fees. After a second fix, 10 settlers of 10 entries still paid 1.75 times.

**Cause.** Every settler attempted every kind of step at once. The second fix still let all that started within one seal delay pay for the close.

**Fix.** The call whose close or draw succeeds leads. Any other waits while the raffle makes progress, and takes over after a random 2 to 8 s without progress, or
after 30 s. Before the close, each waits a random time whose distribution function grows exponentially, by the allowed number of repetitions in each seal delay.
The expected waste then hardly depends on the number of settlers, up to 100. A uniform delay would need a range that grows with that number. In a model with a seal
delay of 1 s, the mean for 10 entries is 1.15 times the necessary fees with 10 settlers and 1.18 with 100, and that for 1 entry 1.19 with 100.
Waiting only after a lost fee was measured too: late settlers then interrupted the leader, and 25 of them paid 1.45 times for 100 entries instead of 1.01.

**What remained.** If the leader has stopped after the draw, 100 settlers pay 1.44 times for 10 entries and 1.60 for one, which is 2 to 5 fees. 10 pay 1.23 times for 40 entries.
Scaling the takeover like the start would delay every repeated call for a tiny raffle by up to 30 s, to save those few fees. No client can keep the promise for any number of
settlers: a sole one must send within a bounded time, so each sends with some probability p > 0 before it can have seen another, and n settlers waste about n times p fees.
A rule that skips a lost step without a fee was only reasoned about. Released settlers take such a skip for an error, and with a new encoding to opt in, released
indexers would see each award as an unknown operation.

**Replaced** by [conditional transactions](../costly-work.md#settlers), which need no wait.

**Cost.** A close waits up to 2 s for 100 entries, 5 s for 10, 14 s for one and 20 s for none, and usually most of that. A model tester found that this exceeded a timeout of 8 s, so
Go limits it to a quarter of the remaining time. A call that continues a raffle that an
earlier call has closed or drawn starts 2 to 8 s later. Further settlers add throughput only after 30 s.
