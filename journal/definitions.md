# An operation is written once

## Problem

`pause_drop` appeared in 11 hand-written product files, and a new integer field in six places. The checklist omitted three of them, and no test
noticed a missing entry in the wallet's tables. About 13 operations are planned, with optional fields in any combination, lists and several counterparties.
A layout could only append one optional field to its predecessor.

## Options

| Subject | Option | Result |
|---|---|---|
| Fields | A table, from which `Operation` is generated | Reasoned: the generator imports `market`, which would not compile until it had run. |
| | Tags, with `reflect` or an accessor function for each access | Reasoned: `Operation` would escape to the heap in every decoding. |
| | **Tags, read once into offsets** | Measured below. It needs `unsafe`, and the types are checked at startup. |
| Optional fields | One layout for each combination | Reasoned: 32 layouts for the five planned options of `create_drop`. |
| | **A bit mask** | An option that is empty, unknown or needless is malformed, so each operation keeps one encoding. |
| The SDK's dependencies | Declare the inputs as data | Reasoned: it would interpret templates in `declare`, for every transaction. |
| | **Probe `declare`, one changed field at a time** | It found a dependency that the hand-written table lacked: `create_account` after `open_account` of its key. It does not see keys that depend on a list. |
| A burned item | Delete its key | Reasoned: clients take an absent item as never minted, and an absence is provable only at the latest height. |
| | A reserved owner | Reasoned: an older client would read a wrong owner. |
| | **A value of one byte** | The wallet of d3b75baa reports a record of an unknown kind, and lists the other items. |
| A raffle's unsold supply | A second counter that starts at the number of winners | Reasoned: an operation can allocate from only one counter, which it must declare before it reads the drop. |
| | **Wait for the last award** | Any account can send the awards. The run adds 0 to their count instead of reading it, so that concurrent awards do not invalidate it. |

## Measurements

On a busy shared machine, with old and new runs alternating. `BenchmarkPurchase` has eight runs each, in nanoseconds:

| Step of `buy_drop` | Before: least, median, most | After |
|---|---|---|
| Decode | 44, 49, 96 | 37, 44, 67 |
| Declare | 96, 100, 123 | 90, 101, 122 |
| Encode | 96, 110, 115 | 77, 93, 112 |
| Validate | 309, 387, 863 | 313, 345, 394 |

`BenchmarkExecutorCPU` spent 37.7, 39.3 and 37.2 µs on a transaction of the `drop` workload before, and 38.1, 37.5 and 38.5 µs after.
The wall times of `BenchmarkEngine` varied by half between runs, and show nothing. With 6 million items, it executed a block of 1,250 mints by one creator
in 10 ms and one of 10,000 in 119 ms, without congestion. Burns took 17 and 213 ms. Each is one run on 4 threads.

`pause_drop` and `burn_item` now appear in 5 hand-written product files, and `mint_item` in 6. Two are in `market`, and the others in the model, which stays separate.
The change added about 900 hand-written lines net, for the generator, the options and the lists.

No operation has options yet. A trial that was not kept gave `create_drop` five of them, with a list of payees, and added an operation with two counterparties.
It changed only `market`, and worked through the wallet, the SDK, the API, complete histories and the explorer.

## What a new operation would have broken

The bits that a limited key may get followed from all definitions. A new operation would thus have changed the outcome of `add_limited_key` under earlier rules.
They now depend on the rules version. The index took an undecodable item for one of account 0.
