# One fee can congest a whole chunk of atomic transactions (open)

**Found by** a model that reviewed atomic transactions, by reasoning. A test of the engine confirms it.

**How it shows.** One paid operation writes an item. Then 31 atomic transactions each declare a chain of 4 steps on that item. All are `congested`, pay nothing
and return their credit, so one fee buys 124 slots. With single operations it buys 31. Outcomes are right, and only capacity is lost.

**Cause.** The refund of a congested skip assumes that its chunk has paid `congestion_limit` fees. An atomic transaction supplies most of the chain itself.

**Why it is open.** Two fixes were reasoned about, and neither was built.

| Option | Objection |
|---|---|
| Congest nothing until the chunk has paid `congestion_limit` fees | A chain could then have 7 operations, where executors, verifiers and the manual rely on 4. |
| Refund one slot of a congested atomic transaction, and not its padding | A gateway resubmits congested transactions for free, so one client could drain the credit that all of its clients share. Gateways would have to charge each retry, which also throttles honest carts. |

**Test.** `execution.TestCongestionOfAtomicTransactionsCostsAChainOfFees`, which is expected to fail.
