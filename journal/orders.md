# Offers and auctions

## Problem

Players could trade only through listings, which never expired, or through an atomic swap, whose buyer may have spent the funds. Escrows must be releasable
whatever happens to the item, the state must not keep finished orders, and a busy drop must not become one chain of dependencies.

## Decisions (reasoned)

| Subject | Option | Result |
|---|---|---|
| The lock | A record beside the item | Every transfer would read one more key, and an older client would show a locked item as free. |
| | Two flags, frozen and in an auction | An unfreeze could revive an auction whose bidder was long refunded. |
| | **One lock in the item's record** | A freeze or a forced transfer overwrites it, which voids the auction without any code of theirs. Older clients report an unknown record. |
| The escrow | A counter for each drop | A second write for each order, which proves nothing that the records do not. |
| | **The order's own deletable record** | No order writes a key that another reads. A refund depends on nothing but that record. |
| Proven amounts | The order's record | A chunk may delete it, or replace the bid again. |
| | **The log of resales, with even numbers** | The receipt's parity tells a sale from a refund, so `settle_auction` needs one counter for both. |
| A bid of a limited key | It ends with the key | A bidder could keep others out with a high bid, remove the key, and leave the seller without a buyer. |
| | **It is a payment, within the daily limit** | Like a raffle's entry. |
| An auction of a limited key | The key's expiry voids it | The outcome would depend on when somebody settles, and a late bid could void it by an extension. |
| | **It must end by the expiry, and only a removal voids it** | The seller can still back out until the settlement, so reads mark it as `revocable`. |
| A bid that meets a later auction | An ID of the auction | A run cannot learn a height, and a counter for each item would outlive the auction. |
| | **The end time that the bidder has read** | Item and amount are signed, so only the time in escrow can differ. A later auction is always scheduled to end later, unless the first was void. |
| An extension | Store the time with each bid | Speculation cannot predict it, so each following bid would run twice. |
| | **Only a bid near the end stores it** | Readers compute the end. |

The field that binds a bid is optional, so a bid without it enters any auction of its item until the transaction expires. It then risks at most 31 days in escrow.

## Measurements

The machine had 32 cores and a load average of 70 to 210, so differences of a factor of 2 are noise.

`go test ./internal/ledger/execution -run '^$' -bench Orders -benchtime 1x -cpu 4 -v` times the execution of speculated blocks, 100,000 operations for each cell, in two runs.
The waits are those of one small network with `--work 100` and 4,000 tx/s. Transfers waited 112 and 190 ms there, at the lowest load.

| Operation | µs, on distinct items or offers | µs, on one item | Wait, p50 and p99 in ms |
|---|---|---|---|
| `make_offer` | 12, 11 | 24, 11 | 246, 856 |
| `accept_offer` | 18, 22 | 10, 11 | 314, 780 |
| `cancel_offer` | 13, 12 | 11, 14 | 242, 1,852 |
| `create_auction` | 25, 49 | 17, 10 | 731, 1,430 |
| `place_bid` | 19, 61 | 26, 23 | 623, 1,513 |
| `settle_auction` | 36, 24 | 9, 11 | 322, 1,083 |

On distinct items, and for 100,000 offers for one item, nothing was congested or ran twice. The first run showed two runs for each creation and settlement,
because the benchmark's clock was not that of its blocks.

Bids that each exceed the last do form a chain: 4 succeed in a chunk, and 97% were congested. On the network, 2,000 such bids in 2 s were all answered, with a p99 of 2.8 s.
With random amounts it was 0.43 s, because a bid that is too low writes nothing.

With 100,000 offers for one drop, the wallet printed the best 50 in 0.23 s, and all in 12 s. The model found no violation in the export of 528,072 transactions.

An executor's CPU time for a transaction of the `drop` workload was 41.6, 40.8 and 45.1 µs before the operations, and 44.9, 43.5 and 41.1 µs with them, in alternating runs.
It allocated 7,990 B in both.

## Limits

- Nobody earns anything for releasing an ended order, so its record stays until a party cares.
- The index keeps ended offers. A page skips up to 1,024 of them, and is then empty.
- The least increment of a bid is 1.
