# The explorer showed false or incomplete values

**Found by:** An independent model tester, in a browser.

| How it showed | Cause | Fix |
|---|---|---|
| A list "at height 580" lacked 2 of 43 rows | A gateway lists only the latest state. Rereading rows at one height cannot restore one that has left the list. | The list states the heights of its rows, and that a changing item may be missing. The list of drops waits until the index has its height. |
| `payment "PAY-001"` was proven absent | The quotes became part of the reference. | The search removes the wallet's quoting, and the page shows the reference. |
| A settled raffle kept its escrow | The page stopped following at the draw, and named no height. | It follows until the last settlement, and names its height. |
| At a past height, items and raffles vanished, and links dropped the height | The pages returned early. | The raffle is read at that height, a note names what is omitted, and links keep the height. |
| Counts differed from `export` | A header counts operations, skipped ones included. | The explorer and `remint status` call them operations. A missing ID may be skipped. |
| Node counts were those of the genesis, a change looked like a conviction, and a conviction named a successor | The SDK does not follow epochs. | The counts are labelled as the launch's, and a conviction names its height. A change has its own row. |
| "No recent submissions" under load, and "Stalled" at a block interval of 8 s | The text read missing receipts as missing submissions, and the timeout was 5 s. | The text names receipts. The timeout is 15 s, and only a gateway that is not ready shortens it. |
| Endless retries for the heights 0 and 2^64, and "1.0 h" for 62.5 minutes | Neither height was checked, and stored durations were rounded. | Both are input errors, and stored durations are exact. |
| The root URL lost `?genesis=HASH` and a proxy's prefix | `http.Redirect` with a constant absolute path | The `Location` is relative and keeps the query. |
| A payee's history had the item transfer of the same atomic transaction | Every step became a row. | The steps pass the filter with which the SDK verifies the event. |
| Sold listings stayed after "Show more", and a settled raffle had pending winners | Each card and each response had its own height, and the fixes above only named those heights. | [A page is one snapshot](../explorer-snapshots.md). |
| "Executor 2 of height 9" was not the height of the wrong result | That was the height of the decision. The chain does not record the other. | The column is "Decided at height", and the subject names no height. |
| An empty list had "Each row verified" | The label ignored that such a list has no proof. | It is "Reported by the gateway". |

**Test:** `sdk/test/explorer*.test.ts`, in Chromium.

**Cost:** A stall that blocks no read shows after 15 s instead of 5.
