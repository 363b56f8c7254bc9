# A paused raffle, and a raffle whose close was pruned

Both faults were reproduced on real processes, and the same scripts pass now. The options were only reasoned about.

## Pauses

A creator entered its own raffle and paused it. All 3 later entries failed with `drop_paused`, and the creator won.

| Option | Assessment |
|---|---|
| Cancel a raffle that is paused at its end time | The creator resumes a moment before the end |
| Allow a pause only before the start or the first entry | The creator resumes just before the end and enters alone |
| Move the end time by the length of the pause | The creator can hold the escrow for ever, a run cannot read the block's time, and the terms of a drop never change |
| A raffle cannot be paused (built, rules version 4) | A creator who finds a fault cancels it with `end_drop`, which refunds everybody |

A raffle that is paused at the activation can still be resumed. A cosigner can also choose the entrants, but that is a published term.

## Pruned seals

`draw_raffle` needs the seal of the close. A gateway without an archive prunes it after as little as 8 minutes, although every
executor keeps it. Until the expiry 30 days later, the raffle could be neither drawn nor refunded, and `winners` failed for settled ones.

| Option | Assessment |
|---|---|
| A shorter expiry | It refunds a raffle whose winners are known, and a loser gains from censoring the draw for a shorter time |
| A second close | It gives a second seed |
| Gateways keep the seals of closes | One that started from a snapshot never had them |
| The gateway asks executors (built) | It works under every rules version, and needs no storage. A seal verifies itself. |

The request shares the gateway's fetcher and budget with chunk data. An executor may have to read its external archive, so it has a
small quota of its own. `GetHeight` returns only the seal if the request has `seal_suffices`, which older gateways ignore. Older clients do not set it, and still fail.
The expiry remains for a seal that every node has lost.
