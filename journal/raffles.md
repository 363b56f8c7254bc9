# Raffles and restricted drops

## Problem

In a timed drop of 500 items with 500 bots and 2,000 players, bots won 482 to 500. A fair draw needs randomness that nobody can
choose, and a settlement with no step that grows with the entries. A run sees only keys that its bytes name, at most four.

## Randomness (reasoned; the last was built)

| Option | Assessment |
|---|---|
| A block ID | The leader grinds it |
| Commit and reveal by the creator | The creator withholds a result that it dislikes |
| The draw that seeds the verifiers' sample | Up to three results of one input can be drawn, so executors could choose among them |
| The seal that a later block carries | Its leader chooses which height's seal that is |
| The seal of the first height past the end time | Unique, but proving "first" takes two headers, which exceed a transaction's 1,024 bytes with long bitmaps. The settler must also search for the height |
| The seal of the height at which `close_raffle` executed | One header. The closer chooses a height before its seal exists, and the first close wins |

A node never both votes to seal a result and attests a void that would replace it. So when f nodes can first compute a seal, no other result of that
height can be sealed any more. BLS signatures are unique, and verification checks the subgroup, so the sender of `draw_raffle` cannot vary it either.
The close also ends the creator's right to cancel, which would otherwise be a second choice.

The cost is a pairing inside a run, 1.7 ms on the loaded machine below, which a failing `draw_raffle` on a closed raffle also incurs for one fee.
A chunk therefore executes at most `congestion_limit` draws, and executors do not speculate on them. A chunk with 60 failing draws now verifies 4 seals
instead of one for each. The other options were only reasoned about:

| Option | Why not |
|---|---|
| Count a failing draw as a write of its drop | A client creates many raffles |
| A fourfold fee | Gateways share capacity by the count of transactions, so a full chunk would still delay its block. Every client's proof of `cannot_pay_fee` would change |
| Verify the seal with the signatures | A faulty collector could then cause pairings that pay no fee |

## Settlement

Entries take dense indexes through the allocation that serials use. The escrow is no counter: it is the unsettled entries times the price.

- **The shuffle.** A Feistel network with cycle walking has no bound on its steps, and few rounds are biased on tiny domains (reasoned).
  Swap-or-not takes any size, is invertible, and lists the winners without visiting the losers. Its 90 rounds take 16 µs, next to 620 µs of work.
- **Two operations.** The item's key must be declared before the run, so `award_entry` states its serial and the run checks it. Allocating serials in
  order of settlement would have let the fastest winner take serial 0.
- **Status and draw are in the drop's record.** A key of their own would add a read to every `buy_drop`, and a fifth input to an award. The price is
  that a client of `198a0f1` cannot read a paused, ended, cosigned or raffle drop. A resumed drop has its old bytes again.
- **The cosigner is the sponsor,** which needs no third signature.

## Expiry (reasoned; the last was built)

The first design had no deadline, because anyone can draw and a deadline rewards censoring the draw. A review showed that the escrow
is then locked for good if the seal of the close is lost everywhere. Censoring every sender for 30 days is the smaller risk.

| Option | Assessment |
|---|---|
| A second close after 30 days | It gives a second seed to whoever dislikes the first |
| Anyone cancels after 30 days, and a draw stays possible until then | A loser who knows the seal races the winners' draw |
| `refund_entry` itself compares the time | The state does not show the result, so every reader needs the time rule |
| Draws fail after 30 days, and then anyone can send `end_drop` | Time alone decides the result. It needs no new encoding, and readers see an ordinary canceled raffle |

Both settlers also fetched the lost seal to recheck the seed of a *drawn* raffle, so they could not have settled one. They now rely on the proven state.

## Measured

A `small` devnet with `--work 100`, on 32 shared cores at a load average of 50 to 125, so times are inflated.

**The bot trial.** Bots send three times within 100 ms of the start, and players once after 0.25 to 3.25 s. The limit is 1, and all 2,500 entered.
The bots' fair share is 100, with a standard deviation of 8.

| Trial | Bots' items, timed drop | Bots' items, raffle | Winners in each fifth of the entries, earliest first |
|---|---|---|---|
| 1 | 500 | 96 | 96, 111, 87, 102, 104 |
| 2 | 500 | 106 | 106, 86, 94, 102, 112 |
| 3 | 500 | 118 | 118, 104, 90, 95, 93 |

The third is 2.25 deviations high. `TestEarlyEntriesWinTheirShare` repeats the draw with 25 seeds, and their mean is within 5 of 100.

**A large raffle.** `load --workload raffle` at 3,000 tx/s for 80 s made 204,193 entries, with a p50 of 141 ms and a p99 of 787 ms. The workload
`settlement` settled 60,000 at that rate (193 and 403 ms), and `wallet settle-raffle` skipped those and settled the rest in 23 s. No transaction
of either load failed or was refused. Millions of entries and 25,000 tx/s were not run. In the engine, 512 entries and their settlements, all through one
account, cause no rerun and no congestion.

**Calls,** in ms: the median of five, or one run for the wallet, the winners and the settlements. The wallet's include its start. A transfer took it 114 ms.

| | Go | TypeScript | Wallet |
|---|---|---|---|
| Enter | 56 | 106 | 116 |
| Read an entry | 4.7 | 5.4 | |
| Read a raffle of 2,500, and of 204,193 entries | 5.8, 5.9 | 11, 10 | 56 for the latter |
| Compute 500, and 20,400 winners | 13, 406 | 61, 2,800 | 90, 1,330, with their accounts |
| Close, draw and settle 5, and 2,500 entries | 296, 769 | 540, 8,100 | 352, 660 |

The SDK first took 449 and 17,600 ms for the winners, at a higher load. It now keeps each round's pivot and buffer.

**Purchases** cost what they did. Each of the two commits that changed execution was run against its parent, alternately, three times.

| Per transaction | Before | After | Before | After |
|---|---|---|---|---|
| | *Parameters and payout* | | *Operations* | |
| `BenchmarkExecutorCPU`, execution (µs) | 28.6, 26.4, 26.6 | 28.2, 26.8, 28.6 | 27.6, 30.2, 17.7 | 27.2, 26.2, 17.3 |
| `BenchmarkVerifyChunk/work=0`, CPU (µs) | 65.6, 61.9, 56.8 | 62.5, 60.4, 47.9 | 60.2, 60.5, 35.0 | 61.7, 59.0, 34.1 |
| Its bytes of chunk data | 709 | 709 | 709 | 709 |
| Its allocations | 14.0 | 14.0 | 14.0 | 12.4 |

The allocations fell because a drop now decodes on the stack.
