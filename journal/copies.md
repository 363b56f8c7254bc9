# Copies: home routing while they are common

## Problem

Bots and retries send the same bytes through several gateways, and each copy was ordered. On 900 nodes at 25,000 tx/s with three
copies, commit `198a0f1` ordered 66,850 transactions per second, and had a median wait of 3.3 s and refusals. A copy cost:

| Role | Cost of one ordered copy | With cheap copies | With home routing |
|---|---|---|---|
| Gateway that receives it | Signature check, state lookup, receipt | The same | The same |
| Collectors | Signature check, a sync on 7 disks, a share of a certificate | The same | One hash and one map lookup |
| Consensus | Its share of a certificate and of a chunk's approvals; a slot of the window | The same | Nothing |
| 10 executors | Sync, parse, commit, proof, archive. Speculation already shared the run. | No proof | Nothing |
| 26 verifiers | Signature check, state proof, its share of an approval | Its body, 16 bytes of a page, its share of an approval | Nothing |
| All gateways | Replica, index and archive | The same | Nothing |

## The two designs

**Home routing** (commits `ea998f8` and `3468d77`, kept). A hash of the account selects one of 6 collectors, the same on every gateway. That
*home* drops copies before the signature check, and answers with the batch of the original. Gateways use homes only for 5 s after a fifth of
the sealed transactions were copies. The ledger then shows no copies, so the homes report their share in their replies, which sustains the mode.
With a copy in each region, one is near the home, so there is no wide-area hop. A retry after a failure goes to a near collector, which never
drops it. A faulty home therefore costs one failover.

**Cheap copies** (commit `fd6ca37`, removed in `6f95800`). Each chunk appends the IDs that it executed to a ring of 256 state entries. A
copy is proven by the page with its ID, with no signature check and no proof of its account. I did not point at the earlier chunk's
outcomes, because a chunk's data cannot contain a path to a root that covers its own hash, and an executor that restores a snapshot has no
earlier outcomes. The body stays, because a batch's hash covers its bytes. To keep one valid proof per chunk, any other `nonce_used` has to
show all pages, up to 256 KiB.

## Real processes

The `medium` profile with 3 gateways, `--work 1000`, an emulated round trip of 80 ms, and `drop` at 1,500 tx/s for 13 s, on an idle 32-core
machine. The designs alternated, three runs each. Cores and bytes are medians. This was before commit `3468d77`.

| Design | Copies | p99 of each run, ms | Ordered per second | Sent MB/s | Cores: collector, consensus, executor, verifier, gateway | CPU per transaction |
|---|---|---|---|---|---|---|
| Neither | 1 | 760, 520, 517 | 1,500 | 41 | 2.0, 6.8, 7.0, 8.4, 1.1 | 16.8 ms |
| Neither | 3 | 1,502, 922, 781 | 4,500 | 82 | 1.7, 5.5, 6.6, 12.2, 1.1 | 18.0 ms |
| Cheap copies | 1 | 794, 528, 513 | 1,500 | 42 | 2.0, 6.7, 7.2, 8.6, 1.0 | 16.9 ms |
| Cheap copies | 3 | 846, 724, 673 | 4,500 | 63 | 1.8, 6.1, 7.0, 10.7, 1.2 | 17.9 ms |
| **Home routing** | 1 | 652, 574, 518 | 1,500 | 41 | 2.0, 6.7, 7.0, 8.5, 1.0 | 16.7 ms |
| **Home routing** | 3 | 869, 659, 556 | 1,500 | 43 | 2.9, 6.5, 6.9, 8.1, 1.3 | 17.1 ms |
| Both | 1 | 518, 522, 519 | 1,500 | 42 | 2.0, 6.7, 7.2, 8.6, 1.0 | 17.0 ms |
| Both | 3 | 572, 598, 547 | 1,500 | 44 | 2.9, 6.7, 7.3, 8.1, 1.3 | 17.6 ms |

- The host took CPU time from the first three of the six alternating runs. The last figure of each row is undisturbed.
- The machine was 80% busy without copies. Extra work then makes blocks rarer, which saves their fixed cost, so the totals understate
  what ordered copies cost. The verifiers' cores and the bytes show it.
- The emulation puts all gateways in one region. That is the worst case for homes: half of them were distant from every copy.

The `full` profile (900 nodes and 4 gateways on the same machine, `--work 0`) at 3,000 tx/s with three copies for 20 s, in three alternating pairs.
The later commit has other changes too.

| Commit | Refused, of 60,000 | p50, ms | p99, ms | Sent MB/s |
|---|---|---|---|---|
| `198a0f1` | 33,492, 20,040, 14,639 | Infinite, 8,757, 6,103 | Infinite | 285, 379, 348 |
| `00863e8` | 0, 0, 0 | 1,758, 736, 676 | 2,744, 1,130, 977 | 105, 96, 97 |

In the first pair the host was busy, and gateways refused 5% of the copies, but no transaction in all of its copies.

## The model of 900 nodes

The [model](drop-day-model.md) at 25,000 tx/s has gateways in all three regions. One run of 6 s each, as p99 and CPU per transaction:

| Design | A, no copies | A, 3 copies | H, no copies | H, 3 copies |
|---|---|---|---|---|
| Neither | 491 ms, 26.6 ms | 795 ms, 30.0 ms | 467 ms, 9.7 ms | 602 ms, 13.2 ms |
| Cheap copies | Not run | 761 ms, 27.6 ms | 469 ms, 9.7 ms | 603 ms, 10.7 ms |
| Home routing | 489 ms, 26.5 ms | 502 ms, 26.4 ms | 471 ms, 9.8 ms | 621 ms, 9.6 ms |

The 621 ms is one second with a seal gap of 251 ms. Two more seeds had 488 and 483 ms, against 474 without copies. Six copies on A had 499 ms
and 26.5 ms. With 93 collectors that drop their requests, three copies had 554 ms, and 13% more were ordered. In the first two rows, the
[credit](unpaid-work.md) of the gateways that lost the races already held back about a third of the copies.

## Choice

Home routing alone. It removes every cost after the collector, changes no rule or format, and is off without copies. Adding cheap copies gained
nothing, and cost executors 3% with or without copies.

## What failed

- **A refusal by the home sent the copies elsewhere.** A gateway that lacked credit at a home used other authors. Its copies lost there and
  earned nothing, so the state lasted: one model run ordered 15% more throughout. It now retries at the home twice, by when another
  gateway has paid for the transaction. The same run then ordered no copy.
- **That wait had no bound.** A review found that a home could renew its retry delay with unrequested refusals. The gateway then never sent
  the transaction, so no retry was counted: in a scripted test, it was not sealed in a minute. A transaction now waits for at most 1 s, and the home is
  penalized. Ignoring unrequested refusals was rejected by reasoning, because honest collectors also refuse probes.
- **Homes first told each gateway only how many of its own transactions were copies.** A gateway that was always ahead saw none, and left
  the mode every 5 s. A test found that after the measurements above, and homes now report their overall share.
- **The gateway's preferred member of a cluster cannot be the home** (reasoned). It depends on distance and on old failures, so gateways
  would disagree for minutes. Homes are the first members, and only a recent fault excludes one.
- **A home cannot drop a copy of an executed transaction** (reasoned). The gateway may have missed the seal, and would wait for a batch
  that never comes. Such a copy is ordered if it arrives between the execution and the seal.

## Limits

- Below a share of a fifth, copies are ordered, which adds up to a quarter to the ordered transactions.
- While homes are in use, a transaction without copies has a wide-area hop two times in three, and a slow home delays a sixth of the accounts.
- A gateway needs credit at a home. In a model run in which gateways had no savings at the step, a quarter more were ordered over the first 8 s,
  with a p99 of 625 ms.
- Anybody who pays for a fifth of the traffic in skips, or a faulty home, can keep the mode on.
