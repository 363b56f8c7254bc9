# Proving what a sale paid

## Problem

A receipt proved only `max_price`. The seller and price of a resale were the gateway's claim, and a creator's history showed no earnings.
Released clients decode receipts and blocks strictly, and a purchase from a drop must not get more expensive.

## The proof (reasoned; the last was built)

| Option | Assessment |
|---|---|
| Amounts in the outcome's leaf | Released clients reject every such receipt |
| Further leaves in the outcome tree, like logs | Receipts survive, but the stored block format changes, and every purchase costs two more hashes on each verifier |
| The item's old value in the chunk's writes | A write is the net change of a chunk, so a listing and a sale in one chunk hide the price |
| One permanent record per resale | The state grows with trades, not with items |
| A ring of 128 records for resales, and the drop's terms for a first sale | No format changes, and `buy_drop` does nothing new |

A chunk has at most 128 transactions, so it never reuses a key, and its `WritesRoot` proves each record for ever. The receipt's allocated number selects the
key. A record includes the buyer's nonce and expiry, because an equal value would be no write.

Resales of earlier rules have the number 0 and no record, so a new one must never have it, or a gateway could withhold its proof. The first version started the
counter at 1 if it was absent. That made every run observe the counter, and `TestWorkloadsNeedFewRuns` found 100 late runs in 2,500, against a limit of 48.
Now each resale adds 1 without looking and then allocates, so numbers are odd. A hedge that assumed a full counter then made resales fail
needlessly, and `TestHedgingBoundsRoundsPerBlock` took 97 rounds against a limit of 91, so the assumed value now leaves room.

## Earnings and item histories (reasoned; the last was built)

| Option | Assessment |
|---|---|
| A posting for the creator with each purchase | More index writes on drop day. The creator is not in the block, so indexing would need the state, which a snapshot makes unavailable |
| Postings by drop, and a table of each creator's drops | A rebuild of the lists, and one lookup per drop |
| The existing postings of writes | A payment writes the recipient's account, and a trade writes the item. Old indexes and archives already have them |

Only the first write of a height has a posting, so a page reads the later chunks of that height too, at most 256 in all. A sponsor whose earnings in a
chunk exactly equal its fees has no write. The index adds a posting for that case alone.

## Measured

A `small` devnet on 32 shared cores at a load average above 100. In small blocks, a proof had 372 bytes for a purchase and 588 for a resale, beside a receipt of 453.

| Median of five (ms) | Go | TypeScript |
|---|---|---|
| History with earnings, 1 and 256 rows | 1.4, 10.6 | 3.3, 80 |
| History of an item, 1 and 256 rows | 0.8, 5.6 | 2.3, 35 |

The wallet printed histories of 21, 3,006 and 20,000 rows in 0.07, 0.34 and 2.9 s. Sparse earnings among the blocks of 25,000 tx/s were not timed.

After an activation of version 3 with a marketplace fee, the binary of `198a0f1` bought, listed and resold an item, verified both receipts offline, and read
the drop and the seller's history.
