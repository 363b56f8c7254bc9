# Explorer pages during a stall, paging and Back

## Problem

A trial in a browser found that only the pipeline page survived a stall. The others asked for the latest state, which the SDK refuses
once its seal is 30 s old, waited 15 s and then reported "No answer from the gateway". "Show more" appended rows of a later height, so
a repriced item appeared twice. Back loaded the page again at its top, and an open raffle entry never changed.

## Options

All were only reasoned about. The chosen ones have tests in Chromium.

| Problem | Chosen | Rejected |
|---|---|---|
| Finding a stall | Poll the seal only while a page waits for a request, and then until the stall ends | A poll on every page costs each visitor a pairing per second |
| Pages during a stall | Load the page again at the last seal's height, under a banner. Lists use a second client that accepts old seals. | Always reading at an explicit height would show a replayed seal as the latest |
| Paging | Read each further row again at the page's height, and merge by sort key | Removing duplicates alone still mixes heights. Loading all rows again moves those that the user is reading, and stops at the page limit of 256. A versioned index is a large change for one list. |
| Back | Keep the DOM and the scroll offset of the last 20 history entries | Restoring the offset alone loses the rows that it points to |
| Raffle and entry | Poll every 2 s until the result is final, and replace the content only if it changed | Patching the DOM resets the height form and the open proof |

A pinned list omits an item that has left it since that height, because the gateway lists only the latest state.

## Measured

On a development network whose executors, and then whose consensus nodes, had been stopped for 32 s, a new tab showed the banner and the
account's balance after 2.6 s, in one run each. Without consensus nodes the gateway is not ready and refuses lists, which then say
"Unavailable during the stall".

## Wrong guesses

- A test first shifted the browser's clock to make the seal old. The SDK then proves the time and accepts the seal, so the test has to wait.
- The lying gateway exited on the drops page because it flipped the eighth byte of a value, which in a drop can be the length of its metadata.
  It then failed to decode its own forgery and stopped as if its disk were corrupt.
