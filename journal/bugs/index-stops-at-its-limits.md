# Large events blocked an endpoint, a snapshot never ended, and PgBouncer refused the indexer

**Found by** model testers (B111).

**Symptoms.** 80 events with long metadata made a message of 275 kB, which a usual receiver refused for ever. A new index loaded the state again without end if its gateway pruned faster.
PgBouncer in session mode refused the connection.

**Cause.** A message was bounded only in events. The indexer read no block until it had the whole state, but needed every height since its first page. Its settings were in the startup packet.

**Fix.** A message has at most 640 bytes for each of `max_events`, and 64,000 by default. After status 413 the sender halves it.
The writer follows the heights whenever a page is more than 50 ahead, and asks a gateway for the terms of a drop that it has not loaded yet.
Settings are applied after connecting. The refused packet had also kept transaction poolers out, whose other clients would now inherit those settings, so the indexer first tests whether two connections share a server process.
A busy transaction pooler may pass that test.

**Tests.** `TestLargeEventsBlockNoEndpoint`, `TestIndexFollowsHeightsDuringASnapshot` and `TestIndexBehindPgBouncer`.

**Cost.** A snapshot pauses for a few round trips in every 50 heights. A sender now needs one query for each message where it needed two.
