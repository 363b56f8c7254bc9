# Costly work pays for itself

Every operation pays one fee, and the amount must stay what installed clients and sponsors expect when they sign. So the weight of an
operation has to come from its slots in a batch. Options without figures were only reasoned about.

## Seal checks

A section ran four seal checks, first come, first served. [A flood of wrong seals](bugs/failing-draws-delay-other-raffles.md) thus starved a plain draw,
and clients sent a second form that paid 16 fees.

| Option | Assessment |
|---|---|
| Prove the seal with the accumulator | It holds results, not signatures. A leader can grind a result, so the seed needs the signature. |
| Record each height's seal from the blocks | A block carries only the latest seal, and its leader chooses which. |
| A higher fee for a wrong seal | An installed sponsor cannot foresee it, and it does not bound a chunk's time. |
| Collectors refuse a wrong seal | Each refusal is a free pairing, and a faulty collector can still order them. |
| 8 slots | More than the 4 units of credit that a fee returns to a gateway. Two reveals at each height of a quiet drop would exhaust an honest address's credit. |
| **4 slots, which the collector adds as padding** | Batches, chunks, the window and credit count the check without a new format. It works for released clients. |

A padded check is never congested, so a flood of them is ordinary load. Its fee returns exactly its credit, so it buys no skips. The old limit remains for
earlier rules, and for a faulty collector's unpadded checks, which now compete only with each other. The prepaid form and the waiver for a recorded height are deleted.
In `TestPacksOpenDuringAFloodOfWrongSeals`, five packs opened in 0.6 s each. With prepayment, an earlier run on a busy machine took 1.4 to 3.3 s.

## Settlers

[Random waits](bugs/settlers-race-for-every-step.md) took 12 to 14 s for one entry, and still wasted fees after a takeover. No client can avoid both, so the ledger has to make a lost race free.

| Option | Assessment |
|---|---|
| Skip every lost step | Released settlers take the skip for an error, and `already_settled` is a documented outcome. |
| An operation that takes a lease | The winner pays a fee more, which is a third for one entry. A stopped holder still needs a timeout. |
| A new encoding of each step | Released indexers would see awards and refunds as unknown operations. |
| **A range of expiring nonces makes a step conditional** | The bytes decode everywhere, and the same client works under earlier rules. The step is its own claim, so nobody waits. |

Released clients draw expiring nonces below 2^52, and a nonce that a user chooses is permanent. The skip is unpaid work, which credit already charges to its sender.
Settlers keep their random orders, so that such skips stay under a third of the fees of a large raffle.

In the model of `settlement_fees_test.go`, every race now pays exactly the necessary fees, where 100 settlers of an abandoned raffle with 10 entries paid 1.44 times as much.
One entry takes three seal delays. Under earlier rules, each concurrent settler now pays for the close and the draw.

**At first these skips used the credit of their accounts,** which assumes one fee for each four skips. A model that tested the change found that two addresses
with 25 accounts could thus spend a gateway's credit at the collectors without any fee. In the simulator, other clients' payments then took up to 17 s instead of 0.2 s.

| Option | Assessment |
|---|---|
| Refuse a step that is done in the sealed state | One fee still invalidates the pending steps of any number of accounts. |
| Use only the common credit | A free flood would then delay every `deliver_pack`. |
| **The address pays in advance too, with a debt of at most 4** | Each fee of the address funds one more step, and further ones use the common credit. The same payments took 0.1 to 0.6 s. |

## Atomic congestion

A congested skip returns its credit, which assumes that four fees came first. An atomic transaction counted its own chain, so one fee congested 124 slots.

| Option | Assessment |
|---|---|
| No refund for a congested atomic transaction | Honest carts at a busy key would drain their gateway's credit. |
| Congest only once the section has four fees | The same bound on a chain as below, with one more counter. |
| **Its own chain counts only against later transactions** | Depth 4 takes four fees. A section's longest chain grows from 4 runs to 7, and only with atomic transactions. |

## The cost of every operation

`BenchmarkOperationCosts` sends every operation, in blocks of 128 transactions that share no account and no drop, on 6,000,000 accounts. It uses the most metadata,
payees, editions and slots. Each time is the least CPU time of five blocks with `-cpu 1`, at a load average of about 30 on 32 cores. The unit is a purchase from one drop:
405 µs to verify with the default work of 5,000, 89 µs with 1,000, and 683 bytes of chunk data. Executing took at most a fifth longer than verifying.

| Transaction | Slots for one fee | Verification for one fee, work 5,000 and 1,000 | The same for one slot | Chunk data for one slot |
|---|---|---|---|---|
| A seal check, valid or not | 4 | **4.1, 13.1** | 1.0, 3.3 | 0.9 |
| Four passkeys | 1 | 1.7, 4.1 | **1.7, 4.1** | 4.0 |
| One passkey | 1 | 1.2, 1.9 | 1.2, 1.9 | 3.1 |
| A resale with 8 payees | 1 | 1.35, 2.0 | 1.35, 2.0 | **9.1** |
| `deliver_pack` with 8 slots | 1 | 1.1, 1.6 | 1.1, 1.6 | 6.6 |
| A sponsored purchase | 1 | 1.1, 1.2 | 1.1, 1.2 | 2.4 |
| A cart of 16, also one that fails | 1 | 1.0, 1.0 | 1.0, 1.0 | 0.2 |
| Any other | 1 | At most 1.1, 1.3 | At most 1.1, 1.3 | At most 3.7 |

Four slots match a seal check at the default work. Signatures are bounded by a transaction's 1,024 bytes, which credit counts. Chunk data follows the number of
accounts and items that an operation touches: a transfer between two idle accounts already has 2.8. A chunk has at most 128 resales.
`TestEveryOperationHasBoundedChunkData` fails if the script lacks an operation, or if one exceeds 8 times a purchase on 100,000 accounts.

Slots for payees were not built, because a collector has no state and cannot tell which resale has them. So an attacker who pays can still make verifiers' data
9 times as large for each fee. Accounts with overflowed nonce buckets were not measured.

## Swaps and bids

**A gift harms nobody, but a swap is a purchase.** A creator could swap an item for funds with a client that cannot see terms, and take it back as the authority.
So `transfer_item` and `mint_item` need `accept_terms` in a transaction with several parties. A run sees only its step, whose bytes decide the work digests of stored history,
so the ledger evaluates this condition after the run. A check in the clients alone would not protect released ones, which cannot decode the accepting form and so never sign it.

`force_transfer` was at first left out. Its name implies an authority, but not `sale_only` or a least royalty, and a client that signs a draft need not read the operation at all. An authority could thus
sell any item, even another player's, to a buyer who had accepted nothing. It now has the same condition. The other operations that move an item need none: an offer, a bid, a raffle entry or the purchase of a pack accepted the terms before.

**The ledger cannot tell a stale bid from a new one.** A transaction has no signing time, and a bid without `end_time_ms` must stay valid. Refusing those in a re-created auction would
refuse honest ones. Both clients therefore read the auction before they sign and submit a bid, and the wallet now does so with an idempotency key too. A call that only signs cannot.
