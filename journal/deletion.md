# Deletion of keys

## Problem

No key could be deleted, and `Host.Write` with an empty value silently did nothing. Offers and auctions would have stayed in the state
for ever. `Trie.Update` could already delete, to reverse unsealed writes, but a proven step could not.

## Which keys (reasoned)

Installed clients take a later absence as proof of an earlier one, and gateways keep only the latest trie.

| Option | Cost |
|---|---|
| Delete anywhere | Installed clients would accept "never existed" for a deleted key. |
| Tombstones | Every past height stays provable, but nothing is freed. |
| **Tables 129 to 191, where an absence proves only its own height** (chosen) | A read of an absent key at a past height is an error. A present one is still proven by its next write. |

A write whose old leaf is absent proves no absence either: an earlier chunk of the same height may have deleted the key.

The first version made every table above 128 deletable. That included the key links in table 255, whose past absences then could not be
proven. No test noticed. The table of keys in the documentation of `market` did.

## The trie

No hash depends on a node's position, so the proof of a key suffices to delete it: the hidden sibling replaces the parent. A step
deletes after it inserts, because a collapsed branch could otherwise lead an insertion into a hidden subtree. The proof format is unchanged.

Shards run all steps of a block without a barrier, which needs the branches above them to stay.

| Option (reasoned) | Cost |
|---|---|
| No split below a block with a deletion | One fee puts a block's whole update on one core. |
| Shards that may be empty | A branch's header, the paths of its leaves and the routes of absent keys all change from step to step. |
| **No split where the deletions could empty a side, and a permanent key in table 128** (chosen) | Only the deletable subtree can lose its parallelism. Each chunk reads that key. |

Without that key, creating and deleting one record would add and remove the root's branch in every block. The key holds the height of the first
chunk under rules version 6, which [readers of listings](grants.md) need anyway.

## Snapshots

Pages overwrite the old state in place, so a page now also deletes the deletable keys of its range that it lacks. It rewrites all
deletable entries, changed or not: after a crash in an earlier snapshot, a stored hash may include a key that is in neither state. That case is reasoned, and no test forces it.

## Unsupported calls

A panic would let one defect of an operation stop every executor. So an empty or oversized value, or the deletion of a permanent key, fails the
operation with `unsupported_call`. A system step has no outcome, and panics.

## Measurements

The machine had 32 cores and a load average of 40 to 120, so differences below about 10% are noise. Old and new ran alternately.

| Benchmark, median | Before | After |
|---|---|---|
| Trie with 2,000,000 entries, one core, 6 runs, against d3b75baa: `ApplySteps`, 20 and 80 steps | 23.7 and 70.8 ms | 19.0 and 65.9 ms |
| The same: `Prove` and `Update`; a verifier's step | 38.0 ms; 1.16 ms | 32.7 ms; 1.12 ms |
| The best runs of those four | 16.2, 56.4, 30.0 and 1.02 ms | 14.5, 61.3, 28.3 and 0.99 ms |
| `drop`, chunk data, with the grants too | 952.7 B/tx | 952.9 B/tx |
| `drop`, an executor's CPU time and allocations, with the grants too, 5 runs | 36.2 µs and 8,048 B/tx | 36.5 µs and 8,515 B/tx |

A proven deletion takes 1.5 µs among 1,000 entries and 3.6 µs among 1,000,000, against 1.4 and 3.2 µs for an insertion.

No operation deletes yet. A temporary build whose `cancel_listing` deleted a record ran 1,500 deletions through an activation and a killed executor, and passed the audit.
The wallet, `get`, `export` and SDK of d3b75baa worked against it.
