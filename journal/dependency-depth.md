# Bounding dependency chains

## Problem

`congested` counted the writes to one key. A chain in which each account creates and funds the next uses a new key at every
step, so a block of 8,192 transactions ran on one core for about 4 s.

## Options for the rule

| Option | Assessment |
|---|---|
| Count allocations as writes (reasoned) | Admits 4 purchases or sign-ups per chunk |
| Limit the number of dependent transactions per chunk (reasoned) | Skips wide, shallow traffic, such as 64 sign-ups that are each funded |
| Depth through every key, balances included (reasoned) | A sponsor's own transactions form a chain, and anyone can congest an account by paying it |
| Depth through records, and through a payment only if the recipient may need it (built) | Known before the run, from `amount` or `max_price`, so a skip still costs no work |

## A wrong guess: depth does not bound every chain

A test then built a chain from failures. Each buyer gets an item only because the previous buyer, who bids first, has spent its
funds. No transaction depends on an effect that happened, and the engine needed 5,460 rounds.

Every rule considered for it was worse than the chain (reasoned). If a failure deepens the key that it names, one failing
`create_drop` congests all buyers of that drop. If only the failing sender is skipped, the skip itself becomes the next link.
So the engine handles it, which needs no rules version. Once a chunk has cost more serial rounds than the limit explains, the
idle cores run its remaining transactions on the inputs that other outcomes would give, at most 6 times each.

This hedge first replaced the older one, which assumes funds for refused transactions in the whole block. A chain of transfers
under version 1 then took 384 rounds instead of 10, so both remain.

## Measured

`BenchmarkDependencyChains`: 8,192 transactions in 64 chunks, work 5,000, on 32 shared cores, where times are noisy. A congested
transaction is repeated until it executes, so the chain continues in each chunk. The first column is one run, the others three.

| Chain | Before: rounds, time | Depth rule alone | Rule and hedge |
|---|---|---|---|
| New accounts | 4,099, 3.3 s | 131 (one run) | 131, 0.15 to 0.20 s |
| Transfers | 10, 0.30 s | 21 (one run) | 21, 0.04 to 0.08 s |
| Failed bids on listings | 5,460, 5.4 s | 5,460 (one run) | 448, 1.2 to 1.8 s |
| Failed bids on a drop's last item | 2,710, 4.4 s | 2,720 | 448, 1.3 to 1.7 s |

The hedge costs 2.6 runs per transaction in such a chunk instead of 1.7, and nothing in other chunks. It is not a proof: a
chain whose links each have more than 6 possible inputs would be slower, though it would have fewer links per chunk.

## Hedging across chunks

Each chunk had to reveal its chain anew, so the rounds still grew by 7 per chunk. Now each chain that is found doubles the number of
hedged chunks, and a block of n chunks stalls in at most log2(n)+1 of them. The short horizon adds about one round per chunk.

| Chain (one run each, load average about 100) | Before: rounds, runs | After |
|---|---|---|
| Failed bids on listings | 603, 21,270 | 114, 21,784 |
| Failed bids on a drop's last item | 831, 22,534 | 151, 25,838 |

The machine was too busy for a time. Two other options were only reasoned about:

- Hedging the whole block at the first chain needs fewer rounds, but 15 transactions would multiply the runs of every honest one.
  With doubling, that takes chains in log2(n)+1 chunks.
- A rule could reserve each purchase's `max_price` whatever its outcome, and skip a sender whose reservations exceed its funds. That skip
  depends on no outcome, so it is no link. But a payment that a failure omits still forms a chain, and a second `buy_drop` without
  `max_price` would always be congested.
