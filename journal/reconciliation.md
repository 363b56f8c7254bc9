# Histories that explain a balance

## Problem

A sponsor's fees and an operator's payouts changed balances without any row in a history, and an event did not state its fee. The options were only reasoned about.

## Sponsored fees

A posting per sponsored transaction would add index writes on drop day, and old indexes and archives lack it. Each fee writes the sponsor's
account, so the postings of writes already find those chunks, as they do for earnings. The rows need `with_sponsored`, because an older client rejects them.

The fee is a parameter of the epoch, and no receipt proves it. The SDK verifies no epochs, so both clients name it as the gateway's report. The proven balance checks the sum.

## Payouts

| Option | Assessment |
|---|---|
| An event without a transaction | Every consumer of events must handle a missing receipt, and it has no cursor of its own |
| A record or a counter per payout account, under new rules | Both clients could prove it with a read, but past payouts would stay invisible, and an epoch's first chunk would write twice as many keys |
| A list derived from the write of the fee pool (built) | No rules change and no new index. It covers all past epochs. |

The proof of the pool's value at an epoch's base height is the next write of that key, which is the chunk that paid. With the members of the
paid epoch, it gives the amount. A second proof shows that the account existed. The Go client verifies all of this, and the SDK reports it as unproven.
