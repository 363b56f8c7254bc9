# Copies: claims between gateways

Home routing, the first design, is [described below](#problem). This part records why claims replaced it.

## Why home routing failed

It began only after a fifth of the *sealed* transactions were copies. When bots began with the step, the network ordered up to 4.5 times the load for over half a
second, and the homes then refused gateways that had no credit there. On 900 nodes the p99 was 5.2 s. With the mode already on, it was 693 ms.

## The constraint

Two gateways that get a transaction at the same moment cannot know of each other for one wide-area delay. So either every transaction waits that long, or copies are
removed after certification, or the wait depends on the traffic. But a bot is in one place. Its copy reaches a distant gateway no sooner than word from its near gateway can.
In that usual case, nearly no wait is needed.

## Options

The [model](drop-day-model.md) of H at 25,000 tx/s for 6 s, with 1 to 8 copies that reach all gateways at the same moment, from the step on. Figures are p50 / p99 in ms,
and CPU time per transaction. The model does not charge the hash and the map entries of a claim.

| Design | No copies | Copies |
|---|---|---|
| Home routing as a mode (`e072ed50`), three seeds | 379 / 474, 379 / 434, 381 / 448; 10.0 ms | 516 / 1,414, 676 / 1,524, 603 / 1,368; 12.5 ms |
| Homes always (that commit with `isActive` true) | 410 / 521; 10.3 ms | 383 / 466; 10.3 ms |
| Claims without a hold | Not run | 1,057 / 2,586; 13.0 ms |
| Claims with a fixed hold of 50 ms | 435 / 569; 10.1 ms | Not run |
| Claims, first hold (`ae4df25d`), three seeds | 381 / 486, 378 / 448, 379 / 422; 10.0 ms | 437 / 542, 437 / 556, 436 / 513; 10.0 ms |
| Claims, second hold, three seeds | 380 / 472, 378 / 427, 381 / 429; 10.0 ms | 428 / 550, 427 / 518, 429 / 504; 10.3 ms |
| The same, with copies that travel from the bot's site | | 395 / 506, 390 / 470, 394 / 451; 10.2 ms |
| **Final claims**, three seeds | 380 / 494, 376 / 421, 382 / 493; 10.1 ms | 432 / 549, 429 / 484, 430 / 476; 10.1 ms |

Homes that are always on are the best design for bots, and cost everybody else 30 to 50 ms. Claims cost nothing without copies. These were only reasoned about:

- **A home in each site** still orders one copy per site, over twice the load. The row without a hold shows the effect of about that.
- **Withdrawing a batch** once the sites have compared IDs is too late, because leaders may propose a batch from its announcement.
- **A leader's mask of duplicates** adds no wait, but changes blocks, chunks and proofs. Copies would still be stored, certified and charged to authors.

## Claims

Each gateway sends the first 8 bytes of each ID, a time and a tag to six collectors, every 10 ms. They tell it of any earlier claim, and it then leaves the transaction to
the other gateway. Every gateway sees every seal, so each copy gets its receipt. A deferred copy reaches no author, so batches and credit are as without copies.

- **The tag** is a hash of the whole ID and the time. A collector that has not seen the transaction can therefore delay nothing.
- **Times order the claims,** because six collectors would disagree about arrivals, and two gateways could then wait for each other.
- **The retry of a congested skip has its own ID,** so the claims of the first attempt do not defer it.
- **A deferred copy holds no admission slot,** up to a quarter of the window. At first it was also sent without one: a model's test with a gateway that claims and withholds had 600 such
  transactions in flight, and one address could fill that quarter. It now passes admission again, and an address holds at most as much as remains free. Retaking the slots without
  the queue would still have allowed a burst of the whole quarter (reasoned).
- **A deferred copy is sent after all** if a block from one timeout later is sealed without it. That timeout does not end while the gateway's own older requests wait, so a stall releases none.
- **The hold** follows the delays of the notices, in the last 250 ms with traffic. It is still a loop, but a local one that reacts within one wide-area delay. The first version
  missed at most 3% in steps of 10 ms, and took six consecutive collectors. The second allowed 10% in steps of 2.5 ms, sent claims every 5 ms during a hold, and spread the collectors over the site labels.
  Those three were measured only together. The final one allows 6%, because it counts only sent transactions.

Network P on 32 cores at 800 tx/s, with six gateways in three emulated sites, `step` and `bots` for 10 s each. Copies reach all sites at once there, which is the worst case.
Each pair of rows alternated. Every run passed its audit and history check, and had at most 3.3 s of waits for a CPU.

| Commit | `step` p99, ms | `bots` p99, ms | `bots` p50, ms | Skipped copies | Cores, `bots` over `step` |
|---|---|---|---|---|---|
| Home routing | 548, 596, 540 | 803, 570, 611 | 477, 457, 468 | 1,341, 1,311, 1,331 | 1.07, 1.06, 1.08 |
| First hold | 544, 531, 539 | 632, 678, 681 | 525, 519, 549 | 103, 107, 93 | 1.05, 1.04, 1.07 |
| Home routing | 613, 567, 541 | 815, 613, 599 | 494, 477, 468 | 1,582, 1,254, 1,198 | 1.09, 1.08, 1.07 |
| Second hold | 554, 565, 545 | 607, 621, 657 | 506, 515, 514 | 246, 224, 316 | 1.04, 1.03, 1.02 |

P has the capacity for the first second's copies, so it does not show the failure of the mode. Once the mode was on, its median was about 35 ms lower than that of claims.
Claims have not run on many machines, and the changes below were measured only in the model.

## False notices

The hold at first believed notices for transactions that were already sent, although their author, its cluster and every executor know the IDs and can backdate a claim. A model that tested
the change raised the scripted p99 from 660 to 814 ms with one such author. These options were only reasoned about:

- **Notices from registrars only.** The author can claim as a gateway.
- **Notices for the requests of several authors.** With f faulty collectors nearly every cluster has one, and an executor sees all batches.
- **Copies in the ordered log.** They come half a second late, which is how home routing failed, and an author can make them.

Only a notice that precedes the request is a proof, and a gateway without a hold gets none from another site. So **the hold is the lesser of what all notices and the proofs ask for**, and while those differ,
a budget of *trials* waits the longer time. Each trial that proves a copy pays for 16 more. Scripted network at 10,000 tx/s, one seed:

| Design | p99 with false notices (ms) | Copies ordered in the first second of bots | p99 in that second (ms) |
|---|---|---|---|
| Every notice counts | 814 | 8.5% | 738 |
| A burst of 64 trials (commit "Try trials that wait for the reported hold") | 660 | 12.1% | 738 |
| 32 trials that wait the longest hold, from the first notice on | 662 | 10.7% | 812 |
| **A burst of 256 trials** | 662, and 664 if every author lies | 8.5% | 738 |

False notices still delay 256 transactions once, and then one in 1,000. The retry of a congested skip has an ID that others can compute in advance, so its notice proves less.

## Copies near and above the capacity

The same model for 5 s, one seed, with each row added to those above it. Without copies, 45,000 tx/s had a p99 of 625 ms, and 80,000 had 92,000 to 110,000 refusals of 400,000.

| Change | 45,000 tx/s: p99, refused | 80,000 tx/s: refused, longest seal gap |
|---|---|---|
| Home routing, for comparison | Not run | 198,000, 295 ms |
| Second hold | 1,389 ms, 0 | 221,000, 2,618 ms |
| A claim stays valid for 1 to 2 s, instead of until the sealed block's time passes it | 2,236 ms, 816 | 223,000, 1,286 ms |
| The hold does not decay without traffic, and notices go every 8 ms instead of 3 | 1,381 ms, 384 | 153,000, 244 ms |
| A share of 6%, on a later base | Infinite, 5,152 | 156,000, 260 ms |
| **A deferred copy releases its slot** | 659 ms, 0 | 123,000, 243 ms |

I first blamed the expiry of claims, whose removal gained nothing here. A log of every notice showed the causes. Admission paused during a seal gap, the hold decayed to 0,
and all gateways then admitted the same burst, whose copies caused the next gap. And each gateway's limit had to grow 4.5 times as far at the step, because it counted the deferred copies.

## The hedge, and the size of a request

- **A hedge went to any responsive author,** which may have failed with the first. It now needs an author that has answered a later request, or an idle one, distant first.
  In the scripted tests of `routing`, the longest wait with 4 and 8 of the 8 near authors silent fell from 1,020 and 1,270 ms to 860 and 1,024, against 670 without a fault.
  A sudden delay of all links by 400 ms caused 0.3% copies instead of 12.5%.
- **Allowing every hedge at a distant author** gave 902 ms with 8 silent, but 6.7% copies in the delay, and was rejected.
- **Preferring authors with later replies for every retry** sealed nothing when a third replied and dropped their batches. After a reply, only a later block is evidence.
- **Two loops set the size of a request,** from the network's rate and the time of a certification. One fixed rule replaces them: below half a batch, wait half the median round trip.
  It equals them at 3,000 and 25,000 tx/s with six gateways. Between 10,000 and 19,000 it adds up to 10 ms to the mean, and makes fewer batches. Sixteen gateways in one site make twice as many (reasoned).

## Limits of claims

- Copies are ordered until their first notices have started a hold. That takes one wide-area delay if they reach distant sites at the same moment.
- A transaction that is sent again through another gateway within 2 s, after a skip or across its seal, can wait one timeout.
- Transactions that share only an account and a nonce are not copies, and each needs its own outcome. [Credit](unpaid-work.md) bounds them.
- A gateway whose clock is off by more than the hold orders its copies.
- A faulty collector that passes keys to a faulty gateway lets it displace honest claims. Copies are then ordered within the credit.

# The first design: home routing while copies are common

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
