# A pending transaction ended twice, or never

**Found by** independent model testers, as three bugs with one cause.

**Symptoms.** A transaction waited for credit at one gateway while its copy from another was sealed as `congested`. If the
client then left, the gateway panicked in the admission limiter. If it stayed, the gateway could refuse the transaction as
`rate_limited`, order it anyway, and order it again without end. Separately, an atomic transaction got no answer, and blocked those
queued behind it, once an epoch lowered `chunk_transactions` below its size.

**Cause.** Two flags and the router's own queue described a pending transaction, and four places ended it, each doing a part of the
work. The retry after congestion routed a transaction that was still in the credit queue, so both owners later released its slots.
A refusal did not finish the attempt. A new epoch copied the router's queue without looking at it.

**Fix.** `gateway/pending.go` gives the transaction one state. Only `stateRouted` has an attempt, only `stateUnfunded` can get a
temporary refusal, and nothing returns to it. `endPending` is the only exit, and `routePending` the only way to the router. That
holds back a transaction above the chunk size until the gateway has the last seal of the previous epoch. The transaction then gets
its receipt if it executed there, and otherwise `malformed`, as a new submission does. Refusing it at the change of epoch was rejected,
because a gateway may learn of the epoch before it has the block that executed the transaction.

**Tests.** `TestEveryPendingTransactionEndsOnce` mixes credit, copies, congestion, cancellation, expiry and a change of epoch from
seeds. `TestTransactionAboveTheNewChunkSizeIsRefused` covers the last case alone.

**Cost.** None expected. An admission slot is released when the seal is matched instead of when the receipt is encoded.
