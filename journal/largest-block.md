# Limits for the largest block

## Problem

A block of 32,768 valid `create_drop` transactions, each of which also rewrites a full nonce bucket, encodes to 97 MB. A page of
the archive and a backfill reply allowed 64 MiB, and the client 128 MiB. One such block could never be archived, so nothing after
it would be pruned or backfilled. The real limit of a backfill was lower still: an anonymous peer's send queue holds 32 MiB.

## The bound (reasoned)

| Option | Bound | Fault |
|---|---|---|
| The largest block that the marketplace can produce | About 100 MB | Each new operation can change it unnoticed |
| A limit on a block's effects in new rules | Any | Effects are known only after ordering, and stored history has no such limit |
| **What the decoders admit**: 16 writes of two 1 KiB values per transaction | 1.1 GB | Chosen. Nothing may allocate it in advance |

A test fills each type with its longest values by reflection, and fails on a list that the bound does not know.

## Consumers

Raising the backfill's limit to the bound would let any anonymous gateway make a node buffer 1.1 GB before the first check. A reply
now cuts a block between chunks at 8 MiB, and the receiver verifies each chunk against the seal before it asks for more. Its
unverified data fell from 64 MiB to about 20. The archive keeps its format, reads a page in steps of 4 MiB, and caches no block above 16 MiB.

The Go client accepts a block of the full bound, so a faulty gateway can make an audit buffer that much. Sending chunks separately
would change the released API. The SDK reads no blocks, and its largest messages hold 32 chunks of events or 1,024 answers.
