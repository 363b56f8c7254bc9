# Concurrent settlers raced for every step (fixed, except for very many settlers)

**Found by** an independent model tester. A [first fix](wasted-submissions.md) kept the promise of "about a quarter more fees" only for a few settlers.

**Symptom.** 10 settlers of 40 entries paid 1.30 fees for each entry, and each also paid for the close and the draw: about 1.7 times the 42 necessary fees.

**Cause.** Every settler attempted every kind of step at once, although the outcome of the close had already told all but one that another was at work.

**Fix.** That outcome now elects a leader. The call whose close or draw succeeds goes on. Any other waits while the raffle makes progress. It takes
over after a random 2 to 8 s without progress, and in any case after 30 s, so a slow leader delays nobody for longer. Settlers that take over divide
the entries as before. Settlers that start together waste one fee each. In a model with a seal delay of 1 s, 10 pay 1.21 times the necessary
fees for 40 entries, and 50 pay 1.02 times for 2,000. If they start 0.7 s apart, 10 pay 1.02 times. Waiting only after a lost fee was
measured too: late settlers then interrupted the leader, and 25 of them paid 1.45 times for 100 entries instead of 1.01.

**Still open.** The promise fails if more than one settler for every 4 entries starts within one seal delay: 10 pay 1.75 times for 10 entries. If
the leader has stopped after the draw, 10 pay 1.27 times for 40 entries, and 25 pay 1.36 times for 100. No client can keep it for any number
of settlers. They see each other only through sealed transactions, and a sole one must send within a bounded time. Each therefore sends with some
probability p > 0 before it can have seen another, so n settlers waste about n times p fees, however few entries there are. A random delay only lowers p, at the cost of
every sole settler. The other way is a rule that makes a lost step free, and anyone could then fill the ledger with those.

**Tests.** `TestConcurrentSettlersPayAQuarterMore`, `TestSettlersOfAnAbandonedRafflePayAQuarterMore`, `TestSettlerTakesOverFromAStoppedOrSlowOne`
and `sdk/test/settler.test.ts`. `TestManySettlersOfFewEntriesPayAQuarterMore` is expected to fail.

**Cost.** A call that continues a raffle that an earlier call has closed or drawn starts 2 to 8 s later. Further settlers add throughput only after 30 s.
