# Idempotency keys, and a wallet that does not guess

**Problem.** A retry and a second equal payment had the same input. The wallet chose by the clock, and for 5 minutes [reported the first as the success of the second](bugs/repeated-wallet-command.md).

**Decision.** Make the input differ. A key hashes to a permanent nonce, so the ledger excludes a second execution. A retry reads that nonce first. The proof shows the height of its write,
and the account's history from that height supplies the transaction. The history is only a hint, because the receipt proves the use. This needs no new message, and works with gateways of d3b75baa.
Without a key, a payment exits with 0 only for a transaction that the same run signed. One that finds a record reports it and exits with 3.

| Option, all only reasoned about | Why not |
|---|---|
| Require a key for every payment | It breaks every script, also those that never repeat a command. |
| Hash the operation into the nonce too | A key with a changed amount would pay again instead of failing. |
| Store keys in a table of the ledger | It needs new rules and a new transaction format, for the same entry per payment. |
| A nonce of 52 bits, which JavaScript numbers hold | 10 million keys of one account would collide with probability 1%. With 62 bits it is 0.001%. A collision never pays, and is an error unless the operations are equal too. |
| Let equal commands take turns, as before | The second cannot know whether it is a retry. A waiter now marks the lock file, and the holder then keeps the record. |
| Refuse also after a proven expiry | Nothing is ambiguous then: under either reading, one payment is due. |

Payments are the default kind, so a new operation is safe until somebody lists it as one-time or reversible.

**Measured** on a development network of d3b75baa, on a busy machine of 32 cores:

| Check | Result |
|---|---|
| A transfer, median of 15 in turn | 128 ms with the old wallet, 97 ms without a key, 98 ms with one, 71 ms for a retry. The block interval affects these, so they show only that a key costs little. |
| 12 equal commands at once | Without a key, one exits with 0 and 11 with 3, in each of three runs. With a key, all exit with 0. Each run pays once. |
| 234 kills at random times, each followed by a retry without a key | Each paid once. |
| 98 runs that `timeout -s KILL` ended near their exit, and a retry without a key | 92 had printed nothing and paid once. **6 had printed their success, and paid twice.** |
| 24 runs that it ended, with a key | Each paid once. |

**What no record can do.** Removing the record and delivering the exit code are two steps, and 2 to 7 ms pass from the printed success to the end of the process. A caller that gives up in that time and ignores the output
repeats a payment that the wallet has reported. Only refusing every equal payment until a `lookup` would prevent that. The wallet makes the removal its last step, does not sync it, and keeps the record after a
signal that it can catch. A first guess was that this interval is too short to meet.

**Cost.** One read before each keyed call, and one permanent state entry for each key. A retry needs a gateway with the height of the first transaction. Without one it fails, and pays nothing.
