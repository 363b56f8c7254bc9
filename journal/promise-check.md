# Promise checks

## After the changes for speed

A driver, written separately from the code, ran 12 scenarios on real processes and checked the clients' records against 17
promises of the README, the guarantees and the API, with `check`, `audit`, each gateway's export and a client that reads
after each receipt. The faults were kills and pauses of each role, all nodes at once, old and empty disks, a gateway or all
nodes killed at a receipt, failed forwarding workers, overload, Byzantine nodes of each role, and a ledger of beb5572. Two
scenarios had the medium size, and most had workers and an emulated round trip of 80 ms. Partitions, the loss of unsynced
writes and changes of members were not part of it.

| Defect | Fix | Test |
|---|---|---|
| A gateway that was killed at a receipt became ready at the first seal that a source reported. After a restart of all nodes with one lagging consensus node, it answered from 1 or 2 heights below its receipt in 2 of 4 trials. The Go client compares heights, and was not affected. | It waits for a sealed block from after its start, so it stays unready if it restarts while sealing is halted. | `TestRestartedGatewayIsNotReadyBelowItsReceipt` |
| `TestPlantedBugIsCaught` failed, because two mutations named a file from which their code had moved. | The new file name. | The same |

Syncing the height before each receipt was only reasoned about: it adds a sync to every wait, and does not cover an old disk.

Two full runs after the fix had 343,536 receipts, 67,631 refusals and 52 kills at a receipt, and no lost receipt, wrong read,
double execution or halt. In the second, one refused transaction executed. Its code was `cannot_pay_fee`, which the lying
gateway puts in place of a receipt, and the client accepts one gateway's refusal while the others are unavailable. The
guarantee assumes honest refusals, so the check was too strict, and now exempts that code where a gateway lies.

That exemption hid a defect of the client: `TestMediumByzantineNodesInEveryRole` then failed once, with 6 executed transactions
refused as `cannot_pay_fee`. Unreadiness, the first guess, was not the cause: reads were answered within 6 ms, during 5 s without a
seal. The history has only final answers, so it is inferred that the honest gateway said `overloaded` before the liar ordered them.
The client counted any two refusals as unanimous. Now only a permanent refusal confirms another, with a timeout of 10 s if the other
gateways are unavailable. A false `overloaded` remains possible: a proven read cannot show that a transaction is not pending.
