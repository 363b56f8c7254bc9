# Work that pays no fee: credit at three levels

## Problem

Ordering was free. These were reproduced on commit `198a0f1`, on the `small` profile with real processes:

| Attacker | Effect |
|---|---|
| One faulty collector of 8, with batches that no block may order yet | 0 of 9,000 honest transactions sealed in 90 s |
| The same with orderable batches | Honest traffic refused |
| A peer without an account, at the collectors' ports | 220,032 transactions accepted |
| One account at an honest gateway, with a shared nonce or an imminent expiry | 3,000 skips per second |
| 11 of 280 collectors (in-process) | No speculation for any other author |

The pool was already fair, and so were blocks and the holders' disks. The failure was that every collector and gateway refused work
when the *total* backlog exceeded the window. Removing that test alone would let a third of the authors take most of the verifiers:
with equal shares, 93 flooding authors stand against the 20 or so that gateways use.

## Options

All were reasoned about. Only the last was built.

| Option | Assessment |
|---|---|
| A fixed share of the window for each author | 892 transactions. A few authors could not carry a stall, and the faulty ones would get 83,000 per seal, or 250,000 per second. |
| Executors check a batch against the state before they sign | It stops the peer without an account. It does not stop one nonce sent to many collectors, and one bad transaction would fail the honest ones in its batch. |
| Fees per author in the sealed result, enforced by consensus | Exact and the same everywhere, but it changes the stored formats, and acts only after the junk has filled pools, disks and speculation. |
| Registered gateways, or a deposit | Gateways are meant to be anybody's. |
| **Credit that fees restore, kept by executors** | Every certificate needs two honest executors, and they see the outcomes first. One check at the offer bounds everything after it. It needs no agreement and no storage. |

## Decisions inside it

- **Three levels with falling rewards** (6, 4 and 3 per fee). An honest collector has no state, so it would spend its credit on
  whatever it is sent. It charges gateways in the same way, from the outcomes that f+1 executors report. A gateway charges accounts.
- **Accounts, not addresses, at the gateway.** A storefront's players share an address. An account must pay one fee to invalidate its
  4 transactions in flight. Shared nonces, an emptied balance and a rotated key are then one case, and need no rule each.
- **Wait, do not refuse.** A collector takes a prefix of a request, and a gateway holds an account's excess. A cold sender is
  slower for a few seals and sees no refusal.
- **Savings decay.** With a cap instead, 93 authors that behaved well for a while could each save a cap that has to be large enough for
  an honest author's stall, and spend 12 windows at once.
- **The clock is the height.** With wall time, an author could collect certificates for minutes on an idle chain, all valid at one height.
- **The first offer earns the fee too.** My first version credited only the batch in which a transaction executed. A member of the
  author's cluster sees each batch a millisecond later, and can have the same transactions ordered first, with the help of a faulty
  assembler or leader. It would have taken all of an honest author's credit. An executor now also credits the batch that reached it
  first. That costs one hash and one map entry per transaction.
- **The minimum cost is per batch.** Charged per request, it equalled the reward of one fee, so a gateway with small requests never saved.
- **Speculation.** "An author may use as much as is free" halves the free space with each author, so 11 left nothing. Half of each limit
  is now reserved in equal shares.

## Measured

The same reproductions after the change, one run each on a busy 32-core machine, with 100 honest transactions per second for 30 s:

| Attacker | Honest transactions | p99 | Unpaid transactions ordered |
|---|---|---|---|
| Unorderable batches | 3,000 of 3,000 | 148 ms | 13,952 in 40 s |
| Orderable batches | 3,000 of 3,000 | 245 ms | 17,408 in 40 s |
| Peer without an account, at all 8 collectors | 3,000 of 3,000 | 410 ms | 37,423 in 40 s |
| Shared nonces, 30,720 submitted | | | 1,144, for 30 fees |
| Imminent expiry, 30,720 submitted | | | 541 |

The limits are 9 times those of the reference network here, because 8 authors share the window.

## The burst

Credit bounds the total, but 93 authors can spend theirs in the same block. `collector:flood` does that when its unorderable batches
all become orderable. I had guessed that 83,000 skips would pass unnoticed. The [model](drop-day-model.md) at 25,000 tx/s showed
otherwise, one run of 13 s each:

| Leader | Network | Refused | Worst p99 of a second in the burst | p99 of the run | Longest seal gap |
|---|---|---|---|---|---|
| Fills the block in fair order | A | 8,480 | Infinite | Infinite | 1,011 ms |
| Fills the block in fair order | H | 3,936 | Infinite | Infinite | 1,348 ms |
| Spreads a burst, 8 common chunks | A | 0 | 642 ms | 912 ms | 198 ms |
| Spreads a burst, 8 common chunks | H | 0 | 642 ms | 813 ms | 145 ms |
| **Spreads a burst, 16 common chunks** | A | 0 | 703 ms | 729 ms | 250 ms |
| **Spreads a burst, 16 common chunks** | H | 0 | 670 ms | 680 ms | 235 ms |

A leader now gives each author 8 times its recent mean per block, and all authors together 16 chunks beyond that, least usage first.
Eight were too few once announced batches were paced too: at the step from 3,000 to 25,000 tx/s a single batch exceeds its author's
allowance, and the p99 of that second rose from 430 to 632 ms. With 16 it equals that without pacing, in two seeds. The last two rows are from
a later commit. A smaller block for everybody was rejected
by reasoning: honest authors would get a fifth of it during the burst. The rest of the tail is in the first seconds, when gateways
fail over from flooding authors, whose batches executors refuse.

Earlier runs were much worse through faults of the model, which did not scale the credit limits and multiplied the size of a proposal
by 16. The burst was not tried on real machines.

[docs/security.md](../docs/guarantees.md#work-that-pays-no-fee) lists what remains.
