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

## Atomic congestion

A congested skip returns its credit, which assumes that four fees came first. An atomic transaction counted its own chain, so one fee congested 124 slots.

| Option | Assessment |
|---|---|
| No refund for a congested atomic transaction | Honest carts at a busy key would drain their gateway's credit. |
| Congest only once the section has four fees | The same bound on a chain as below, with one more counter. |
| **Its own chain counts only against later transactions** | Depth 4 takes four fees. A section's longest chain grows from 4 runs to 7, and only with atomic transactions. |
