# Sponsored fees

## Problem

A new player had no funds for a fee. Funding each account first costs a second transaction, and bots would collect the funds. One
storefront must be able to pay for 25,000 tx/s, and the plain transaction must keep its bytes and speed.

## The envelope

Format 3 adds an optional sponsor and an optional passkey. Formats 1 and 2 are unchanged, and a format 3 with neither is malformed, so
each transaction has one encoding. The options for the signatures were only reasoned about.

| Option | Assessment |
|---|---|
| Both sign the same body | Either can then make further valid encodings with other IDs. The other one sees `nonce_used` and no receipt, although its operation executed. |
| The sender first, and the sponsor over that | The sponsor can still do so to the player, and the player must know the sponsor's key in advance. A declined request wastes a passkey prompt. |
| An ID that omits the signatures | A forged copy would yield a `bad_signature` receipt for the genuine ID, and released clients hash all bytes. |
| An allowance in the state | One more hot key, and the storefront could not decide on each transaction, which a co-signed drop needs. |
| **The sponsor first, and the sender over that** | Only the sender can make a second encoding, as with a plain transaction. All share the nonce, so the sponsor pays once. |

The cost is that the sponsor approves an unsigned request, and follows it by account and nonce instead of by ID.

## Nothing serializes on the sponsor

- The nonce and the home are the sender's.
- The fee is charged in admission, so the sponsor's balance is no input of a run. 1,024 purchases whose sponsor is also the creator had no
  rerun and no congested skip (`TestOneSponsorCausesNoRerunAndNoCongestion`).
- Fees add no depth. A payment to the sponsor does, but only if its other funds do not cover the fee. So does a change of any key that
  admission reads. Without these two rules, "fund the next sponsor" and "add a key, then sign with it" are unbounded chains.

## Unpaid work (I14)

A sponsor with funds for one fee can invalidate the transactions of any number of senders. The options were reasoned about, and the first
and last were run in the simulator with 240 such transactions of 60 senders.

| A gateway charges | Effect |
|---|---|
| The sender only | All 240 were ordered. The number grows with the senders. |
| The sponsor only | A player can sign one sponsorship many times, and each skip would take credit from all other players. |
| **Both, and refunds the one that did not cause the skip** | 133 were ordered: the common balance and the sponsor's own credit. |

A transaction without credit waits in its sender's queue, so that one player delays no other. A fee adds the same net credit as without a
sponsor, and the sponsor gets half, so its rate can double with each seal.

## Measured

The [model](drop-day-model.md) of network A, with a step to 25,000 tx/s for 8 s, one seed. With `-sponsored`, one account pays every fee.

| Load | p50, p99 | Refused or unanswered | CPU per transaction |
|---|---|---|---|
| Plain | 416, 508 ms | 0 | 27.4 ms |
| Sponsored | 426, 542 ms | 0 | 29.8 ms |
| Plain, 3 copies | 414, 471 ms | 0 | 27.6 ms |
| Sponsored, 3 copies | 423, 477 ms | 0 | 29.9 ms |

On the `small` profile with `--work 100`, `load --workload sponsored` at 3,000 tx/s sealed 24,000 of 24,000, and `check` and `audit` passed.
25,000 sponsored tx/s were not run on real machines.

The plain path, commit `a8d234f` against `14c1637`, alternately on a shared machine:

| Per transaction | Before | After |
|---|---|---|
| `BenchmarkVerifyChunk/work=0`, CPU (µs) | 38.2, 37.4, 39.4 | 38.6, 36.6, 37.8 |
| The same, chunk bytes and allocations | 722, 14.1 | 722, 14.1 |
| `BenchmarkExecutorCPU`, speculation plus execution (µs) | 26.2, 21.9, 24.7 | 24.6, 22.6, 25.9 |
| The same, allocated bytes | 10,151 to 10,485 | 10,262 to 10,632 |

[keys.md](keys.md) has the times of the clients' calls.

## What remains

- `open_account` is the storefront's own transaction. While home routing is active, all sign-ups of one paying account go to one home.
- A gateway charges an account one unit whatever the size, but a sponsored passkey transaction costs the gateway two.
