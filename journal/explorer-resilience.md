# An explorer that survives outages and stalls

## Problem

A trial as a marketplace's engineer found the explorer least useful when it was needed most. In a stall the pipeline page froze at 30 s and
lost every figure at 45 s. It awaited four requests together, and one was `Client.getStatus`, which rejects a seal older than 30 s
and then retries for its 15 s timeout. Other pages loaded once, and each refresh replaced the DOM with its focus and scroll offsets.

## Options

All were only reasoned about. The chosen ones have tests in Chromium.

| Problem | Chosen | Rejected |
|---|---|---|
| Stall | Poll each source separately and keep its last value. Verify the seal without a freshness check, and report a stall after 5 s without a higher one. | A large `maxStalenessMs` still fails when the gateway reports that it is not ready. The seal's age would report a stall to everybody with a fast clock. |
| Outage | One retry loop for the genesis, pages and lists. It repeats outages and absences, and stops at bad input and forgeries. | Polling every page costs a pairing per visitor and refresh, and a gateway read. Retrying a forgery would replace the warning. |
| Focus and scrolling | `morphdom` patches the existing nodes. | Saving and restoring offsets misses the selection. A UI framework would need every page rewritten. |
| Phone | A table with more than three columns shows each row as a labelled grid. | Hiding columns loses data, and horizontal scrolling had hidden the outcomes. |
| A bare number | List the account, drop and height that exist. | Any fixed guess is wrong for two of the three. |

`morphdom` copies the `style` attribute, which the Content-Security-Policy forbids, so the bars' widths are copied through the CSSOM first.
The first history showed a raffle's price twice for a winner, at the entry and at the award: an award has a `sale`, but the escrow pays it.

## Two client defects

A Go lookup returned `ErrNotFound` after three rounds of connection failures, so `GetCommittee` took an outage for the latest epoch.
It now returns `ErrUnavailable` unless some gateway rejected the request or forged an answer. Retrying until the context ends, as the SDK
does, would make a command with a wrong URL wait for its whole timeout.

`failed_precondition` describes one gateway and not the request, so both clients now ask again on a new connection, three times in all.
They do not avoid the gateway, which still serves recent data. With one of n backends backfilling and random balancing, a call
still fails with probability n^-3 (reasoned).
