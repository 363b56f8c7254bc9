# An explorer page is a function of one height

## Problem

A model tester found that an open page mixed heights. After "Show more", sold listings led the list under "Each row verified", and cheaper ones
were absent. A raffle was "Settled" above 25 "Pending" winners. Each card had loaded once, at its own height, and two earlier fixes had only
added notes about that.

## Decision

`renderSnapshot` selects the height and passes it to the page, which has no other way to a latest value. Histories start at that height's cursor, so
they now also appear at past heights. A later snapshot is rendered off the screen, with as many rows as the user had loaded, and then replaces the whole page.

A gateway lists items and listings only at its latest height. The options for them were only reasoned about:

| Option | Result |
|---|---|
| Read each later row again at the page's height | Omits the rows that have left the list since. An earlier version did this, and lacked 2 of 43 rows. |
| Load all rows at once, and reveal them on a click | A response ends at 128 KiB, so long lists still mix heights, and every visit pays for the largest response. |
| Undo the events since the page's height | Needs every event of a busy drop, and repeats the marketplace's rules in the explorer. |
| An index with past versions | A large change of the gateway for one button. |
| **Show one response, and let its height be the page's** | Chosen. "Show more" asks for 100 rows instead of 20 and moves the page. After that, each click replaces the rows with the next ones. |

The list thus precedes the balance, so the first load waits at most 2 s for it. A list that fails has its error in its card, and moves the page when it recovers.

## Stalls

The page called a gateway's refusal "No answer from the gateway", and waited 15 s before it reported a stall. A seal that stands still for one poll is now
a stall if the gateway is not ready, or if `Client.getStatus` cannot prove it recent within 2 s. A first version compared the seal with the
corrected local clock. It missed the first 8 s of a stall of ordering, in which the gateway is still ready but proves no time.

## Measured

One run each, in a new tab, on a development network on a shared machine:

| Case | Banner | Balance |
|---|---|---|
| Consensus nodes just stopped | 3.3 s (first version: 8.3 s) | 3.4 s (10.3 s) |
| Consensus nodes stopped for 13 s | 1.2 s | 3.2 s |
| Executors stopped for 32 s | 3.3 s | 3.3 s |

An account that receives transfers from eight senders shows its history after 0.42 to 0.54 s (five loads).

## Cost

A page of the latest state takes one more round trip for its height, and another for a list of items. A user sees at most 100 items at a time.
The pipeline page is no snapshot: it polls each report by itself, so that it [survives a stall](explorer-resilience.md).
