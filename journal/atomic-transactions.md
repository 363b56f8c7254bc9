# Atomic transactions

## Problem

A cart and a swap need several operations that succeed together. Every limit counts transactions, a run has four inputs, and released
clients must still verify each receipt. Options without figures were only reasoned about.

## Counting by operations

| Option | Assessment |
|---|---|
| An operation count in the batch header | Changes a signed format, and headers alone no longer give a chunk's boundaries. |
| Only a budget for each chunk | The window and the credits would undercount by a factor of 16. |
| **One empty transaction after it for each further operation** | Consensus, chunking and the size bounds are unchanged. A copy without its padding is skipped. |

Padding may continue in the next chunk. If its own chunk would then exceed its limit, the transaction is congested and the gateway resubmits it.
The cost is that the status counts operations, whereas an export has one line for each transaction. The limit of 1,024 bytes stays, because
released clients decode no more. Four passkeys with 16 operations may not fit.

## Execution

One run for all operations would need variable inputs in every task, and could not use an item that it has just allocated. Each step is
therefore a synthetic transaction with its own run. Anybody can submit those bytes, so a step's task ID has its own hash domain.
Steps get no speculative run. Steps that write each other's inputs count towards the congestion limit, or one chunk could hold 64 serial runs.
A receipt has space for one allocated index, so a state write proves those of the steps.

## Measured

The `small` profile with `--work 100` on 8 shared cores. Medians of 21 Go calls, in ms. A plain purchase takes 52.

| Call | 1 operation | 16 operations |
|---|---|---|
| `SignAtomic` | 0.08 | 0.12 |
| `ParseDraft`, `Sign` and `Complete` | 0.08 | 0.10 |
| `Submit` | 50 | 51 |
| `GetTransaction`, with all proofs | 1.4 | 1.9 |
| `RevokeDraft` | 50 | 49 |

One run of `carts` at 1,000 per second, about 8,500 operations, had a p99 of 265 ms. At 8,000 per second it sealed 1,388 per second and refused the
rest, without a timeout. The default work was not measured, and there the missing speculation adds latency.
