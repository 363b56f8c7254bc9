# A reading of the changes since `198a0f1`

Somebody who wrote none of the code read it against I1 to I17 and the manual: expiring nonces and rules version 2, the state on
disk, the archive and the index, lost-store detection, announced batches, leader skipping and early execution. Each fault below has a
test. All but those of rows 7 and 9 were also run before their fix, and failed.

## Faults

| | Fault | Evidence (measured) | Fix |
|---|---|---|---|
| 1 | After a power loss the index can be ahead of the ledger. An unfinished build of the lists then read the older state, and no flush added the writes in between. | 6,140 listings instead of 6,165, permanently | The build waits until the ledger has the indexed height. |
| 2 | One collector could fail the views of every leader to which it sent certificates, by withholding them from the others. Only nodes that waited stopped proposing announced batches, and those leaders never waited. | 6 failed views in 6 s with 4 nodes, and 1 afterwards | Every node pauses once a proposal with a placeholder is replaced. |
| 3 | A quorum of emptied consensus nodes took the network to be new. | They voted in view 1 again | A launch needs all but f executors to say that they hold no seal of the epoch. |
| 4 | The replay of a restart wrote pages without raising the manifest's `CompleteHeight`. After a later loss of the block store, the node could not start. | Wrong root at height 0 | The replay raises it first. |
| 5 | A segment counted as verified if it equalled the local block. An altered local block was uploaded and could then be deleted. | No error for an altered outcome | Local blocks are checked against their hashes first. |
| 6 | The index and past reads used local blocks without a hash check. Blocks of the external archive were already checked. | An altered transaction was indexed, and an altered balance returned | They use checked blocks and chunks, and the index no longer computes IDs itself. |
| 7 | `retained_heights` without an archive deleted an executor's blocks for good. | From reading | An executor ignores it and warns. |
| 8 | The SDK compared balances with the fee of the genesis, which gives a timeout after a raise and accepts a false refusal after a cut. | Scripted gateways | The proof is a skipped copy between two reads of one balance. |
| 9 | An undecodable state value gave an error or a missing row, and the gateway stayed ready. | From reading | The gateway stops. The contract still treats such a value as absent, because verifiers may be given any bytes. |

## Options (reasoned, not measured)

- **Row 2.** A pause only for the leader's own failed proposal lets each of 42 leaders fail once per 20 s. Forwarding the late certificate
  would save the view, but costs every announced batch another broadcast. The chosen rule also pauses when a view fails for another reason.
- **Row 3.** A verified seal from any one executor or gateway would also stop the launch, but a node could not know how long to wait for it.
  Counting answers needs neither a timeout nor a pairing, and holds while more than f honest executors keep their disks. Gateways are not
  asked, because a consensus node cannot dial them.
- **Row 7.** Refusing the setting would stop a node with a configuration of `198a0f1`. Keeping it as a floor for the backfill would lose the
  old blocks when disks are emptied in turn. A gateway still obeys it, since the executors now hold or archive everything.
- **Row 8.** Verifying transitions in the SDK needs the committee's encodings, and a gateway can still hide the latest. The receipt costs one
  more skipped copy. An empty account is refused at once as before, which is wrong only after a change of the fee to 0.
- **A gateway without its index** already served the storefront and found old receipts before it had reread the archive. It needs the reading
  only for negative answers and account histories, since an index has no seal. The reading now uses half of the cores. Its speed was not measured.

## Read without a finding

- Under rules version 1 no bucket is read, a version 2 form is `malformed` before any other code, and only `Write` raises a depth.
- A bucket has at most about 830 bytes. A nonce is evicted only after its expiry, and both clients sign again with the same nonce, within
  150 s, after a proof.
- A page is evicted only when it is clean, written and has no child in memory. A stub's serial rejects a prefetch that raced with a write.
  Captures with unsealed writes wait for the synced block store, and a rollback overwrites them in the same batch.
- The erasure of an epoch's store spares the sync count and the mark of lost writes.

## Still open

- A quorum of consensus nodes that all start from old backups have rejoin records, so they ask no executor and can order a second chain.
  Asking at every start would make each restart depend on the executors. The manual warns of it.
- From reading: a pruned node that loses only `data/checkpoint` forgets at its snapshot which blocks it holds. Those below the retention floor
  then stay on its disk, at most one retained range per such loss.
- From reading: a crash forgets the obsolete state pages of a rollback, which then stay in the store.

# A reading of the changes since `02981f1`

A second reader covered approval groups, equal chunks, rules version 3, changes through the nodes, the binary switch, announcements,
deadlines and service rates. Each fault has a test that failed before its fix.

## Faults

| | Fault | Evidence (measured) | Fix |
|---|---|---|---|
| 1 | The pacemaker never reset its count of timeouts with a proposal. Each one lengthened all later view timeouts by half, up to a minute, until the next restart or epoch. | A timeout of 24 s instead of 0.6 s after 10 such views and a finalization | A finalization resets both counts. |
| 2 | A faulty dealer could leave a holder that was silent for 20 s without a share. | The first seed with a minute of silence | [Every holder must confirm](resharing.md#every-holder-confirms). |
| 3 | Each failing `draw_raffle` cost a pairing for one fee. | 59 pairings in one chunk, and 4 afterwards | [A chunk executes at most 4 draws](raffles.md). |
| 4 | A supplier could name a time limit of 1 ms. Its verifiers then declined every chunk, and still preferred it. | See below | Verifiers raise the limit to the lowest tolerance of any plan. |

Row 4 in the model of network A at 25,000 tx/s for 8 s, seeds 1 and 2, with a temporary behaviour of three executors:

| | p50 (ms) | p99 (ms) | CPU per transaction (ms) |
|---|---|---|---|
| No faulty executor | 405, 402 | 452, 472 | 27.5, 27.6 |
| A limit of 1 ms | 471, 471 | 595, 592 | 30.7, 31.0 |
| The same, with the lower bound | 403, 403 | 457, 464 | 27.5, 27.6 |

Changing the supplier after a rejected decline was only reasoned about. An ordinary overload would then move verifiers to distant suppliers.

## False alarms (from reading)

- **An approval for another chunk.** The center of the reflection depends only on the lap and the signer, and both sides verify the draw first.
- **A transaction at a cut.** Consensus derives each trim from the block, and `BatchesHash` covers it. A trim is below 128, and the chunk count stays within its list's bound.
- **A choice among seeds.** The 22 honest votes that reveal a seal leave too few nodes to void its close. The longest seal fits in a transaction, and the longest drop in a value.
- **Funds.** The supply bounds every balance and escrow, an entry settles once, and the payout is idempotent. The 128 resale records cannot wrap within a chunk.
- **A zero share** would have made every consensus node exit, but it already gets a substitute key.
- **A prepared draw share** leaves only through the check of an irrevocable block, and a restart restores only its attempts.
- **One executor's rates** cannot raise the combined load above every honest report, and a low service rate only prevents shedding.

## Replaced tests

Most changed assertions follow a changed interface or are stricter. These allow more than before:

| Test | Assessment |
|---|---|
| The check of lost disks | The exemption was necessary, but it also covered views below the intact node's last vote, and missed draws. [It is replaced](lost-disks.md). |
| Overtaking verifier tasks, abandoned early blocks, and the pacer after failed views | Each bound was raised on purpose, and the test asserts the new one exactly. |
| Replacements of a busy third | The bound now covers verifiers that decline. Another test covers late ones, which are replaced only with idle capacity. |
| Partial results, and the resharing in rounds | The code is deleted. Tests of the new code cover forged sums, missing chunks and faulty dealers. |

## Still open

- The lower bound of row 4 protects idle verifiers. Near capacity a faulty supplier can still cause more declines than an honest one, which was not measured.
- A client that pays for many draws can delay another draw.
