# Packs

## Problem

A store could sell a pack only by showing the cards before the player signed, or by being trusted. The ledger had to draw the contents so that nobody knows or
chooses them before the opening is sealed, no edition exceeds its supply, the order and timing of deliveries change nothing, and openings do not serialize.

The randomness is that of [raffles](raffles.md): the seal of the height at which `open_pack` executed. It is unique, and no void can follow it.

## Scarcity (reasoned; the last was built)

If contents depended only on the opening's own seal, two openings could both draw the last item. So either only as many openings as an edition has items
are eligible for it, or contents depend on the earlier seals.

| Option | Why not |
|---|---|
| Take what is left at the delivery | A player delays a delivery until the commons have run out |
| A deck shuffled by one seal | Whoever knows the seal chooses a pack, or a position among the openings |
| Reserve candidates for each pack | An edition of 10 gives only 10 packs a chance, and they are known |
| Reserve at the opening, and release at the delivery | The timing of deliveries changes the odds |
| Draw without replacement from an exact deck | The last pack is known, and players count cards |
| **Draw by fixed weights in the order of heights, without the editions that have run out** | A chain, which has to be cheap |

A pack can be created only if the editions of each slot, without the largest, cover every draw that can take one of them. Two editions then remain until the
last pack, so every pack can be filled and none is determined. The price is that part of the editions' supply is never minted.

## The chain

The openings of a drop at one height are a *round*. The chain has one link for each round, not for each opening.

- **`reveal_packs` only records a seal,** in any order. `FinishChunk` then draws the oldest rounds whose seals it has. If the run itself drew, reveals would have to arrive
  in order from different regions, at one link for each network delay.
- **A round stores totals:** how many items of each edition each slot got. A shuffle assigns them to the openings, so a delivery costs no replay of the round, and a leader gains
  nothing from a position in its block. A rotation would have had the right odds too, but would give a player's consecutive packs the same edition.
- **The shuffle uses a mixer, not SHA-256.** That of raffles takes 16 µs, which each slot would pay. The seed needs to be unknown in advance, not secret afterwards.
- **One pairing for each height.** The signature is stored for all drops. A reveal of a stored height is not costly, so redundant reveals and many drops do not fill a chunk's four places.
- **Seals in blocks** would need no reveal, but a block carries only the latest seal, and its leader chooses which. Carrying all would change consensus and the chunk format.
- **No expiry.** A fallback seed after 30 days would let the only player of a quiet drop wait for a second draw. A seal that every node and archive has lost would therefore block its drop.

## Editions

An edition is a drop, so it has its own metadata, royalties and authority. Each names its future pack and its weights, and the creation of the pack checks and freezes them.
Naming existing drops in the pack instead would need an input for each, and somebody could buy from one before that. A separate step to publish would need a new status, which older
clients cannot decode. They read an edition as a paused drop.

## Measured

The machine had 32 shared cores at a load average of 70 to 200. No run found the capacity, and none had the reference network's size.

`BenchmarkPacks` alternates blocks of 1,280 transactions on 6,000,000 accounts, with one reveal in each. The packs' transactions are purchases, openings and deliveries in equal parts.
Each row is one run, and gives medians for one transaction.

| Work, slots, editions | Execution, drop and packs (µs) | Verification (µs) | Data for a verifier (B) |
|---|---|---|---|
| 1,000, 3, 6 | 159, 178 | 170, 180 | 725, 865 |
| 1,000, 8, 32 | 138, 153 | 135, 162 | 726, 983 |
| 0, 3, 6 | 28, 35 | 29, 38 | 725, 865 |

So a core handles 83 to 95% as many transactions with the contract's work, and 76 to 79% without it. A pack takes three transactions, where an item takes one.

The workloads `drop` and `packs` alternated on a `small` network with `--work 1000` and three sites 80 ms apart, at 1,200 tx/s for 15 s:

| Run | CPU time of all nodes for a transaction, drop and packs (ms) | p99 of `drop` (ms) | p99 of `packs` (ms) | p99 until the contents (ms) |
|---|---|---|---|---|
| 1 | 6.3, 6.8 | 390 | 365 | 727 |
| 2 | 5.9, 6.4 | 385 | 387 | 760 |
| 3, while the load average rose from 77 to 113 | 5.6, 5.8 | 430 | 1,358 | 2,382 |

At 2,500 tx/s the machine was saturated. Both workloads had refusals, and `packs` took 8 to 18% more CPU time. The generator reveals and reads each round once, whereas separate players each poll it.

`wallet deliver-packs` delivered 30,000 abandoned openings of 283 rounds in 27 s. An edition of 50 ran out, and `remint check` agreed with every delivery. `wallet open-pack` took 0.38 s.

A purchase of an ordinary drop has the same chunk data and allocations as before (`BenchmarkCounters`, three alternating runs). Its times varied by half between runs, and show nothing.

## Limits

- A player who opens and does not reveal costs a later one a fee and 1.5 to 2.5 s.
- Anybody sees which editions have run out before opening. That is part of the published odds.
