# Orders that end with their key

## Problem

A limited key [listed an item for 0](bugs/listing-outlived-its-key.md), and the listing outlived the key. Installed clients decode items and keyrings
strictly, ordinary sales must not cost more, and the buyers of one seller must not depend on each other.

## Where the listing names its key (reasoned)

| Option | Cost |
|---|---|
| The removal cancels the key's listings | Unbounded work in one transaction, and nothing runs at an expiry. |
| A longer item record | Installed clients could not read the item. |
| The listing under a new key, and the item unlisted | Installed clients would miss live listings, and every transfer would have to delete that key. |
| **The item as it was, a record beside it, and the account's grants** (chosen) | Installed clients read the price of an ended listing. They cannot buy it. |

Each `add_limited_key` starts a *grant* with a serial that is never reused, so a key that returns revives nothing. `writeKeyring` updates the grants, so no
operation on keys can forget them. A sale only reads them.

The record beside the item was meant to be the first [deletable](deletion.md) one. But a read at a past height must prove that an ordinary listing has none,
which a deletable key cannot. It is permanent instead, and names its account. An account that has had a limited key overwrites it with each listing, so no other operation touches it.

## How a purchase finds the seller's grants (reasoned)

A run's inputs are declared from the transaction, which does not name the seller.

| Option | Cost |
|---|---|
| Guess that the grant holds, and run again if not | Two runs for one fee on every verifier. |
| A deferred check that fails the operation | An auction could not refund its bidder instead. |
| **A reference: a field of the account that an input names** (chosen) | Two more lookups, and larger arrays of inputs. |

The grants have field 64, whose lookup ends at the seller's account if they are absent. A sale between accounts without further keys therefore has the same
chunk data and writes, byte for byte. A seller's keyring adds its leaf. References count towards congestion, because changes of keys and payments could otherwise form an unbounded chain.

## Listings from earlier rules (reasoned)

| Option | Cost |
|---|---|
| Leave them | The bug stays for every existing listing. |
| End them in the migration | The outcome depends on its progress, which no export shows, and it ends honest listings at once. |
| **Each counts as made by every key that had `list_item` at the activation** (chosen) | An owner's own old listing ends with such a key. A key that was removed earlier is unknown, so its listings stay. |

## Reads

A listed item needs up to four more keys. Gateways prove them unasked, and a client rejects an answer without them, so it needs an upgraded gateway. That adds
one path to the read of an ordinary listing. An expiry writes nothing, so the index keeps ended listings and the gateway skips them. After 1,024 it returns an empty page
with the proof of the last, so that a client still sees every page pass a stored listing.

## Measurements

Listings and purchases in equal parts, without contract work, on one core of a loaded machine. Medians of 4 alternating runs:

| | Before | After |
|---|---|---|
| Chunk data | 1,894 B/tx | 1,894 B/tx |
| Execution | 61.4 µs/tx | 62.3 µs/tx |
| Verification | 63.7 µs/tx | 65.3 µs/tx |

With a congestion limit of 1, one limited key listed 64 items in a chunk, and 64 buyers bought them in the next, without a skip or a second run.
