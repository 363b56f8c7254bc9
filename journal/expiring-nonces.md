# Nonces that expire

## Problem

Each client instance starts a new nonce word, and words were permanent. 20,000 transfers among 1,000 accounts from 20
instances grew the state from 2,003 to 14,615 entries, and players are nearly one instance per purchase.

## Constraints from released clients

They report "will never execute" when the bit of their nonce is absent after the expiry, and gateways are untrusted. So the
word of any transaction that they can sign must never be deleted or reused. They also require an account record of exactly
40 bytes, so nonces cannot go inside it.

## Options (reasoned; the last was built)

| Option | Assessment |
|---|---|
| Cap the lifetime and delete expired words | Gives released clients wrong answers. Deletion also breaks "a later absence proves an earlier one", on which past reads rest. A cap rejects clients with a fast clock |
| Reserve a range of nonces, or a checksum in them, for the new meaning | Works without knowing the rules version. But a released program with its own random nonces can hit it, and 53 bits leave no space for a long checksum |
| One bounded record per account | A sender at 20,000 tx/s has 6 million unexpired nonces, and a value has 1,024 bytes |
| Format 2, recorded in a tree of reusable buckets beside the account | No deletion and no cap. A player has one key, and a hot sender's keys follow its peak rate |

A bucket holds 16 words, each with its latest expiry. A word that finds a bucket full goes to one of its 16 children. After
six levels it becomes a permanent word, so nothing is ever refused. Admission checks both the word and the buckets, because
programs cancel a transaction by signing its nonce again.

Each bucket keeps the highest expiry that it has evicted. Absence is a proof exactly for later expiries, so a client needs no
rule about time, and an idle account's proof never lapses.

## Measured

`BenchmarkNonceState`: rounds of 20,000 transfers from new instances, two hours apart. Each cell is permanent / expiring.

| Load | Entries after round 1 | After round 10 | Chunk bytes per tx, round 1 | Round 10 | Archive bytes per tx, round 10 |
|---|---|---|---|---|---|
| 1,000 accounts, 20 instances | 14,615 / 3,053 | 128,510 / 3,396 | 431 / 431 | 690 / 455 | 337 / 542 |
| 20,000 accounts, an instance per transfer | 60,004 / 52,659 | 240,004 / 60,003 | 603 / 606 | 749 / 652 | 361 / 417 |
| 1,000,000 accounts, likewise | 2,020,004 / 2,019,800 | 2,200,004 / 2,181,423 | 958 / 958 | 965 / 967 | 364 / 383 |
| One sender, one instance | 2,083 / 2,021 | 2,794 / 2,021 | 253 / 257 | 256 / 259 | 234 / 237 |
| One sender, an instance per transfer | 22,004 / 6,276 | 202,004 / 6,373 | 419 / 601 | 574 / 669 | 255 / 378 |

An account's first transaction still adds one key. The archive grows, because a write holds the whole old and new bucket.

The serial commit of `BenchmarkEngine`, with the depth rule, took 1.5 to 1.7 µs per `drop` transaction instead of 1.2, and 2.8 to
3.5 µs for one hot sender instead of 0.5 (CPU profiles on a shared machine). The latter is 7% of a core at 20,000 tx/s. Most
of it is decoding four levels twice, which fixed-width entries would avoid at the cost of bytes for every player. A verifier's
time without contract work did not rise: 37 to 43 µs per transaction against 40 to 55, in three alternating runs.

On the `small` profile with `--work 1`, `hot-sender` at 20,000 tx/s for 8 s sealed all 160,000, with a p99 of 436 ms (one run).
Two earlier runs, while other jobs overloaded the machine, sealed 5,700 and 10,800 tx/s. The released binary sealed 6,800 then.
