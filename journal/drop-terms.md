# Royalties that hold, presales, authorities and holds

## Problem

A model tester swapped an item for funds in an atomic transaction, which paid no royalty. A drop had one price and one royalty recipient, nobody could return
a stolen item or charged-back funds, and a recovery discarded all keys and the threshold. Three constraints shaped the design:

- Released clients decode a drop's record and a resale's record strictly, and derive a purchase's price from the former.
- A program that knows no terms must not buy an item that somebody can take back.
- `buy_drop` must read no further key.

## Where the terms are (reasoned; the last was built)

| Option | Assessment |
|---|---|
| Appended to the drop's record | Released clients fail on the drop, and on the receipt of each of its purchases |
| A second record that every purchase reads | One more key in every purchase of drop day |
| A second record, and its scope in the drop's record | The record has no spare bit, but released clients ignore the draw of a drop that is no raffle. The scope takes that slot, for up to 37 bytes in drops with terms |

A raffle needs the slot, so its entries and resales read the second record. A gateway proves that record as a reference, which released clients ignore.
The wallet and the SDK of `d3b75baa` read such drops and raffles correctly on a network that had moved from version 5 to 6, and the wallet's purchases failed with code 73.
That wallet advises to send an unknown code again later, which costs a fee each time.

A listing and a gift do not read the drop, so they read the terms. I expected the item's proof to show their absence for free, as an account's does for its grants.
It costs 11 bytes for each drop in a chunk, because the absent key's path leads to the drop's record instead.

## Acceptance (reasoned; the last was built)

| Option | Assessment |
|---|---|
| Only show the terms | An installed storefront cannot show them, and sells the items anyway |
| The purchase repeats a hash of the terms | `buy_drop` would have to read them. Terms never change and `creator` defeats a squatter, so the hash adds nothing |
| A flag `accept_terms` | Two bytes, and the scope decides |

The flag also solves the amounts. A resale with payees always has an encoding that released clients call unknown, so none credits the whole royalty to the creator,
and the payees' shares can simply follow in the resale's record. For the same reason a presale is its own operation.
A swap remains: a worker cannot tell a step from a transaction, so it cannot demand the recipient's acceptance.

## Smaller decisions (reasoned)

| Question | Decision |
|---|---|
| An allow list as a Merkle root, or one entry for each account | Entries. A root needs one transaction, but every buyer then needs the list, and a proof of 544 bytes among 100,000. Entries cost one fee each |
| Whether 8 payees and an authority exist | One comparison with the number of accounts, instead of 9 inputs |
| Who owned a frozen or seized item | No field names that account, but its history needs the event. The operation writes it to the log of resales |
| A hold as a record for each dispute, or a counter for each account | A counter, with references that succeed once. Partial releases and a proven total then need no list |
| Holds by default | Off, since one key could then take every balance. The switch is a tag of the issuer, which keeps the hash of every other genesis |
| A new operation to replace one key | A field of `finish_recovery`, which keeps its delay and its authority |

## The higher limits (measured)

Payees and orders raised the inputs of an operation from 5 to 8, its host calls from 16 to 40 and its writes from 24 to 44. `BenchmarkExecutorCPU` runs
the drop workload. These are three alternating runs on a shared machine, and the later rows also include offers and packs.

| Version | Allocated bytes for each purchase | CPU in `Execute`, against the paired run of `08966626` |
|---|---|---|
| `08966626` | 7,420 to 7,490 | 33 to 35 µs |
| Arrays of 8 inputs | 8,140 to 8,170 | +1%, -1%, +13% |
| A speculation's inputs as a slice, and a bit mask in a task | 7,680 to 7,760 | +3%, +2%, +2% |

The slot table is now sized by what a block declares, which is less than before for a purchase. A chunk of purchases has the same 732 bytes for each.

## Each operation (measured)

`BenchmarkTerms` takes 100,000 items through each operation without contract work. It ran once, at a load average above 100, so differences below 10 µs are noise.

| Operation | Verifier's CPU (µs) | Chunk data (bytes) | The same without terms |
|---|---|---|---|
| `allow_buyer` | 30 | 200 | |
| `buy_presale` | 44 | 218 | `buy_drop`: 37, 233 |
| `list_item` | 44 | 273 | 48, 305 |
| `buy_item` with 8 payees | 72 | 773 | 58, 756 |
| `freeze_item`, `unfreeze_item`, `force_transfer` | 43, 38, 45 | 549, 550, 639 | |
| `hold_funds`, `release_funds` | 34, 37 | 498, 582 | |

A `small` devnet on the same machine took such traces at 6,000 tx/s. It was short of CPU, and refused part of the resales with and without terms, so its waits say little.
The model found no violation in its 1,033,318 transactions. These bursts followed:

| One busy key | Outcome | p99 wait (s) |
|---|---|---|
| 1,000 buyers of one listing with 8 payees | One succeeds | 0.14 |
| 1,000 holds on an account that sends 1,000 transfers | All succeed | 0.39 |
| 100 drops that join one set | All succeed | 2.4 |
| 250 forced transfers of one item, at 50 a second | All succeed | 0.21 |
| 1,000 forced transfers of one item at once | All succeed | 13.9 |

Each change of one item or set depends on the previous one, so a chunk takes four and the client resubmits the rest. Only the authority or the creator can make such a burst succeed.
