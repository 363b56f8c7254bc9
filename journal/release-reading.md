# An independent reading of the changes from `c2dba18` to `6668e00`

The reader wrote none of them, apart from the fix below. Each change to nodes and clients was read against I1 to I20, and each altered test was compared
with its predecessor. Four mechanical commits were compared by their tokens. No defect of safety and no unbounded delay was found.

## Fixed: a penalty that prevented its own end

Only the finalization of a leader's own view cleared its penalty. With f nodes down, one node's Nullify vote prevents that finalization, so a node that alone
had a penalty kept it for up to 256 cycles. Since 2c56e86, a notarized view with at most f Nullify votes also counts, once a later view is finalized. Faulty nodes
gain nothing, because their Finalize votes could already complete such a view.

A temporary test ran 16 engines in six sites for 20 s, with four seeds. The table has the longest time between two finalizations, and the number of gaps above 300 ms.

| State | Nodes down | Before | After |
|---|---|---|---|
| No penalty | 5 | 206 ms, 0 | The same |
| One node has a penalty for every leader | 5 | 1,491 ms, 32 | 576 ms, 14 |
| Three nodes have them | 5 | 1,035 ms, 43 | 947 ms, 18 |
| Three nodes have them | 3 | 642 ms, 14 | 450 ms, 9 |
| One node has a delegation penalty for every peer | 5 | 1,140 ms, 67 | The same |
| Three nodes have them | 3 | 774 ms, 63 | The same |
| After three delays of 0.9 s at one node | 5 | 511 ms, 4 | The same |

Delegation penalties are not limited to f nodes, and no success ends them early. Overdue batches end the delegations, which bounds the gap, so they were left as they are.

## Open: verifiers that delay their approvals gradually

A verifier that keeps approving is excused, and since d6c54e0 for 4 s once 2% are ejected. Faulty verifiers can arrange both. Model `small` ran for 30 s at 7,000 tx/s, with
`-byzantine verifier:report-idle:44,verifier:approve-all:5`, which is f. `delayApprovals` was changed to begin 3 s after the step.

| Delay of the approvals | Seeds | `c2dba18` | `6668e00` |
|---|---|---|---|
| A constant 0.8, 1.1 or 3 s | 1 | p99 765 to 881 ms | p99 971 to 1,211 ms |
| Growing by 0.3 s per second | 1 to 3 | No refusal, p99 767 to 982 ms | **5 to 6% refused**, admitted p99 2.1 to 2.2 s |
| The same, without the long excuse | 1 and 2 | | 0 and 1% refused, p99 1.9 and 2.6 s |

With seed 1, they were ejected after 7 s, and the wait was then normal. At 9,000 tx/s, both commits refused 11%. None of the Byzantine behaviors has a growing delay, so runs
with them do not show this. The reader's first guess, that a constant delay of 3 s would be excused, was wrong: its onset leaves a gap without approvals.

## Other findings (reasoned)

| Finding | State |
|---|---|
| Faulty verifiers that choose one supplier control its median, and were then never late | Bounded by 1fd238f |
| `minCohortSize` counts checks, so in a small network one verifier can be its own cohort | The same bound applies |
| Executors with different offers can reach different share limits, and then each leave a push to the other | A reminder and a pull replace it |
| An account without savings can invalidate 19 operations with one fee, instead of 4 | Charged to its address, whose debt is bounded |
| A party that invalidates an atomic transaction also uses the other parties' credit | They have signed it, and their debt ends with their last pending transaction |

The encrypted copy of a key share cannot be disclosed through a complaint, because a deal needs a proof of possession. The two changed peer messages belong to protocol 4, which is not released.

## Altered tests

| Test | Verdict |
|---|---|
| `TestAdmittedWaitIsBoundedInOverload` | **Weaker.** The first refusal at 19,000 tx/s may take 5 s instead of 2, in a longer run. |
| `TestOverloadSealsCapacityWithBoundedWait` | **Weaker.** No bound on the first refusal at twice the capacity, and a higher p99, most of all in six regions. |
| `TestIdleGatewayGainsItsShareOfOverload` | **Weaker** by one network delay. |
| `TestOverloadWithRareSealsKeepsThroughput` | Slightly weaker: the same 90%, averaged over 30 s instead of 10. |
| `TestNoisyOverloadSealsCapacityWithBoundedWait` (new) | Its median became stricter for the shortest delay, and weaker for the others. |
| `TestEachRepeatedMissQuadruplesTheDemotion`, and two deleted tests of the shortest ejection | As exact, but of a **more lenient rule**: a verifier that withholds approvals is first ejected for 4 s instead of 16. |
| Tests of deadlines and excuses | As exact, for later deadlines. That a silent verifier is always replaced, and that a failed one is if cores are idle, has lost its unit test. |
| `TestAtMostFVerifiersAreFlaggedAndTheWorstFirst` | As strict. |
| `TestSupplierIsTheFirstReadyExecutor`, `TestOnlyTheNextReadyExecutorReplacesAllPreferredOnes` | As strict for the new rule. A new test covers the share limit. |
| `replaceWhileOneNodeIsDown` | Stricter: it requires sealing where it required a halt. |
| Other tests of `membership join` | As strict. The checks of an interrupted wait were removed with that wait. |
| `recoverConsensusNodes` | Stricter in the manual's last step and the exit codes. It stops nodes with SIGTERM where it killed them. |
| `restoreAndRecover` | The same checks under a **narrower premise**: it waits for the collectors' copies. It had failed once without that wait, and the manual now states the limit. |
| `restartAsByzantine`, `runAtomicRound` | As strict. The drivers were wrong. |
| The client's `signOperation` | As strict. A chosen nonce is now a resubmission, which has its own tests. |
| The wallet's revocation, the SDK's recovery key, the pacer, the home's small batch, the manual's file list, `signAtomic` | As strict or stricter. |

The first four follow the priorities of [late-refusal](late-refusal.md), and give up part of the target for the first refusal.

## Runs

| Run | Commit | Result |
|---|---|---|
| The stored ledgers, among them that of `ccfd265` | 2ededc8 | All resume |
| `bench/upgrade.sh` from `ccfd265` at 600 tx/s, on a loaded machine | 6668e00 | All 24,000 sealed, longest seal gap 565 ms, longest wait 764 ms, audit passed |

## The changes from `4a6a023` to `1e594b3`

Another reader, who wrote only the SDK's change, found no defect of safety and no reachable panic. Verdicts without a run are reasoned.

| Change | Verdict |
|---|---|
| e3c51e4, blame for a missing push | **A defect at that commit.** One request starts a planned check, so a faulty executor alone names the supplier. In a test it pushed none of 15 chunks and stayed first, and an honest one was ejected. Since b533265, a name counts only if f+1 requesters give it. A smaller case remains (below). |
| d131377, idle cores | One late verifier can now end the spare checks, but the model shows no regression (below). Faulty values enter the middle third once honest verifiers are demoted. |
| b38bdca, relief while f have failed | Correct. Below 48 verifiers nothing is displaced. The hedge for ejected verifiers has no unit test. |
| d46401e, f7fa324 | Correct. |
| a26c832, late revocation | Correct. A revocation executes once and pays its fee, and executors and verifiers share its rule. |
| 937de47, share copies | Correct. A digest covers the deal without its signature, and all proofs of a fault have one digest, so no dealer can keep honest digests different. |
| 865c0c7, checkpoint misses | Correct. The count also survives a change of epoch. |
| c0891f7, retry age | Correct between addresses. Within one, such as a shared NAT, a false age has strict priority over the other users. |
| Altered tests | As strict. That of a supplier's ejection relied on the defect above until b533265. |

The model `small` ran with one verifier whose delay grows to 600 ms, and one seed. Cells are the median wait in ms at `baf52a1` / `1e594b3`.
Small committees thus have the open case of gradual delays too, before and after.

| Verifiers | 1,600 tx/s | 4,000 tx/s |
|---|---|---|
| 4 | 326 / 325 | 921 / 914 |
| 16 | 349 / 349 | 933 / 924 |
| 40 | 351 / 351 | 399 / 398 |

The SDK also joined the retries after a failed stream into one large request, which every newer request preceded. It now sends them first, in their own
requests with `Remint-Retry-Age`, within the same limit on open requests. Its starvation under load was not measured. In Chromium, such a retry from another
origin passed its preflight and executed, through a gateway of `ccfd265` and through a new one.

## The changes from `b533265` to `50ba636`

The reader wrote none of them, and found no panic or stall that f faulty executors or verifiers can cause (reasoned). All tests below were temporary.

| Change | Verdict |
|---|---|
| b533265, f+1 names | One executor no longer chooses who is blamed. **Open:** with fewer names, the first choice is blamed, also for a backup's push. In a test without pushes, one executor's requests for 15 chunks ejected itself and then two other first choices. That takes an answer before the push and before f+1 equal names. Ejection only changes the order, and pulls continue. |
| b533265, no range check of `Supplier` | No panic, because the index is only a map key. All 10 executors named 10, 2^16, 2^31 or 2^63-1, and the order stayed the same. More than f can thus avoid the blame, and add one permanent map entry per ejection. |
| df38709 | Correct. 22a1795 reverts its rule. The limit of 100 on `BusyPercent` and one test remain. |
| 22a1795 | Correct. An ejected executor can again be a backup, if each one before it is late or has its full share. A pull replaces what it withholds. |
| 50ba636, the simulator's checker | The gateway was right in both seeds, and the checker finds the same planted bugs. That commit trusted the gateway's seal, which the checker now verifies. |

| Seed of `TestFieldMutationSeeds` | Checker's sealed height | Gateway's valid seal | Its only sender so far | Another transaction used the nonce at |
|---|---|---|---|---|
| 16772 | 44 | 48 | Faulty `consensus-2` | 47 |
| 26511 | 47 | 48 | Faulty `consensus-4` | 48 |

Three planted bugs ran with seeds 1 to 40. Both checkers reported the same violations at the same simulated times.

| The gateway answers `nonce_used` | Seeds that report it, before and after |
|---|---|
| For some unused nonces | 16 |
| To the transaction that used the nonce | 10 |
| While another transaction with that nonce is only pending | 34 |
