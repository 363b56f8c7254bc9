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

Through the other clients: the `small` profile with a worker for each executor and the default work. **The machine was loaded**, with a load average
of about 290 on 32 shared cores, so compare the columns and not the absolute times. Medians of 21 SDK calls and 11 wallet commands, in ms.
A plain purchase takes 118 in the SDK and 150 in the wallet, whose every command also starts a process.

| Call | 1 operation | 16 operations |
|---|---|---|
| `createDraft` | 0.5 | 0.7 |
| `signAtomic` | 9.7 | 10.4 |
| `parseDraft`, `signDraft` and `completeDraft` | 8.8 | 9.4 |
| `submitTransaction` | 113 | 132 |
| `getTransaction`, with all proofs and a known seal | 4.9 | 7.1 |
| `revokeTransaction` | 129 | 120 |
| `wallet buy-drop --draft`, once for each operation | 46 | 836 |
| `wallet show-draft` | 45 | 50 |
| `wallet sign-draft` | 52 | 52 |
| `wallet submit-draft` | 135 | 158 |
| `wallet lookup` | 61 | 64 |
| `wallet revoke-draft` | 111 | 113 |

`add_limited_key` and `set_threshold` are always alone. They took 115 and 111 in the SDK, and 139 and 140 in the wallet.

## A second reading

Each of these defects has a test that failed before its fix.

| Defect | Fix |
|---|---|
| The index of keys ignored steps, so a key that an atomic transaction added opened a second account. An account with a threshold has no other way to add one. | Index the steps |
| A cart of over 4 operations exceeded its account's debt limit, so it starved while others drained the common credit (I14). | One unit of credit starts a transaction, which then pays in full. One fee can now invalidate 19 slots of an account instead of 4, still within the limit of its address. |
| Only the first party and the sponsor spent credit. A second party with one nonce had all of 62 transactions ordered, of which one paid. | Every party spends credit |
| Steps that fund each other are in no declared chain. A verifier ran them on guesses: 248 runs for 128 fees. | Once it has wasted runs, it runs steps in order: at most 144 |

Executors still hedge such chains, which took 2.2 runs for each operation and 23 rounds for 16 chunks.

These were only reasoned about, and the manual names them:

- **A chain of 4 steps is congested after one fee,** and a congested skip returns its credit. A fee thus buys up to 127 free slots instead of 31.
- **An old client cannot decode an extended keyring,** although new data should go under new keys. With a second key, it would instead
  report a replaced recovery key as current. A mere `set_recovery` thus makes its `findAccount` fail, so the changelog upgrades clients before the rules.

The SDK and wallet of `ccfd265` reported carts, a failed cart and a swap as `unknown` in lookups, histories and streams, and continued.

The reading also found that a revocation could be skipped, which is [fixed](late-revocation.md).
