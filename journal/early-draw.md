# Drawing before finalization

## Problem

A consensus node released its draw share after it had seen the block finalized. The path from a proposal
to the draw was therefore four wide-area delays: proposal, Notarize votes, Finalize votes and shares.
[early-execution.md](early-execution.md) called that the floor, on the assumption that I9 needs a
finalization. It needs only a block that can no longer be abandoned.

## Options

| A node shares after | Delays | Status |
|---|---|---|
| The finalization | 4 | Measured; remains the fallback |
| Its own synced Finalize vote for the block | 3 | Measured and chosen |
| Its Finalize vote for the block or a descendant | 3 | Only reasoned about. Unsafe: the votes can be in different views, each of which can be nullified. |
| Its Notarize vote | 2, plus the result's way | Unsafe. It is a planted bug of the simulator, which finds an abandoned draw at the second seed. |

## Why the vote suffices

A draw needs q = n-f shares, so at least q-f are honest. If one of those nodes had finalized the block,
it is final. Otherwise all voted Finalize in the block's view, at most 2f nodes can vote Nullify, and
2f < q. Every later notarized block then descends from it, even if that view never gets a finalization.

These cases were checked by reading:

- **Voids and convictions.** Only a later block can void a height, so the result's voided set must be
  empty. The block's own decisions can void an ancestor or convict a signer, so such a block waits for
  its finalization. A void after the draw changes the input, as it did before.
- **The parent result** must be live or sealed, so only a child of the tip qualifies. That costs little:
  a node sends its Finalize vote for the parent no later than its Notarize vote for the child.
- **Attempts** are synced by the same code, under a key that includes the block ID.
- **A crash** cannot turn the vote into a Nullify, because the share follows the vote's sync.
- **A lost disk.** The node voted Finalize in no view above C+1 (see package `simplex`). It abstains from
  Nullify through that view, and from shares through the first finalized block at or above it. That
  covers each early share for a block that becomes final, and the others give no draw.
- **Twins and undetected rollbacks** count against f, as they do for a finalization.
- **Executors, verifiers and aggregators** needed no change. None of them waited for the finalization
  once it had a draw. Seal votes and the stream to gateways still do.

## Starting the executor earlier

The result must now reach consensus 40 ms sooner. A Notarize vote waits for the parent's notarization, so
a node now sends `VotedBlock` when it has verified a proposal that extends the block of its current vote,
in the next view that is not nullified.

Sending every verified or received proposal was only reasoned about. A leader up to 8 views ahead can
send a valid block on any parent. Honest nodes would relay it, and executors would ignore them for 10 s.
Sending before the verification saves only its few milliseconds, and relays invalid blocks.

## Simulation (measured, virtual time)

The whole-system simulator without faults: 16 consensus nodes, 10 executors, 13 verifiers, three regions
80 ms apart, about 65 tx/s, three seeds of 10 s. It does not model CPU time, so the execution time E is a
delay of each `SignedResult`. Figures are mean / p50 / p99 in ms, over about 6,000 draws at executors and
1,985 receipts.

| Variant | Proposal to draw, E = 0 | E = 25 ms | Submission to receipt, E = 0 | E = 25 ms |
|---|---|---|---|---|
| Before | 162 / 166 / 169 | 162 / 166 / 169 | 422 / 421 / 513 | 422 / 422 / 512 |
| Earlier `VotedBlock` alone | 162 / 166 / 169 | 162 / 166 / 169 | 422 / 422 / 510 | 421 / 422 / 507 |
| Early share alone | 121 / 124 / 128 | 129 / 128 / 145 | 380 / 379 / 468 | 388 / 387 / 476 |
| Both | 121 / 124 / 128 | 123 / 124 / 129 | 382 / 381 / 467 | 382 / 381 / 465 |

The early share gains the whole delay when execution is free. With E = 25 ms, the earlier `VotedBlock`
recovers the 16 ms that the draw's p99 would lose. The gain was not measured with real processes.

The simulator now fails if the sent shares and the faulty nodes' keys yield a draw for a block other than
the one finalized at its height. 3,000 seeds had no violation, and 30,364 heights whose draw could be
computed before any honest node had reported their finalization.

## Sharing at the first executor signature (rejected)

A node could share the draw as soon as one nearby executor has signed a result, before any vote. That removes a whole wide-area
delay. In the 900-node model (network A, 25,000 tx/s for 6 s, one seed, on 234c23a), these five lines in `handleSignedResult` took
p50 / p99 from 400 / 472 ms to 357 / 403 ms, which is more than any other single change that we know:

```go
if len(c.signatures) == 1 && len(c.result.Chunks) > 0 {
	s.signDurably(s.makeHeightBatch(state, 9, c.id, &c.id), s.config.Identity.ShareKey, s.committee.MakeDrawStatement(c.id), func(share bls.Signature) {
		s.env.Send(&protocol.DrawShare{Height: state.height, ResultID: c.id, Share: share, Hint: share.ComputeHint()}, s.executors...)
	})
}
```

It was never committed, because it weakens sampling. Each draw would still escape with probability 2^-30, but a faulty leader with
colluding executors could see a sample and then abandon the block, which the guarantees exclude. One faulty executor could also
get a ticket for any data. A budget of such shares that lead to no seal, like the one in [draw-budget.md](draw-budget.md), would
bound both: about 2 more draws for each unit that it refunds (reasoned). That is a change of a published guarantee, and not a
matter of tuning. A fast path that makes the block irrevocable after one round keeps the guarantee, but needs 63 of 64 votes, so
it would not help the p99 (reasoned).

A block interval of 57 ms instead of 50, slightly above one voting round, gave 400 / 450 ms in the same run. That p99 is within the
spread between seeds, so the default stays.
