# Counters that prove histories and inventories complete

**Problem.** No seal covered the completeness of a list. A gateway could omit rows, end a list early or send empty pages for ever. The clients
[compared gateways](bugs/other-gateway-ended-a-list.md) under several timers, and each fix left a case in which a dishonest gateway looked like a slow honest one.

## Decision

Under rules version 6, each account has one leaf with its numbers of events, by role, and its number of items. An item gets a leaf at its first change after the mint.
A difference of two proven counts is the exact number of rows between them.

- **A chunk derives the counters after its last transaction** (`market.Application.FinishChunk`), from the same `Event` that the index and the Go client use, and from its writes of items.
  No run observes them. They therefore add no host call, conflict, rerun or congestion, and a new operation needs no code for them.
- **Roles are disjoint:** party, earner, sponsor, or both of the latter. Each filter is a sum of roles, so all four filters are equally complete.
- **A page of a history consists of whole chunks,** because only a chunk's write proves a count. The client cuts it to the limit, and derives the next cursor from the proofs.
- **Counted rows need no activation height.** They lie above a write of the counters, and whatever follows the count 0 is older. Only a mint is uncounted, so only its page needs the proven first height.
- **An inventory is pinned to one height.** The gateway adds the items that the account has lost since, which it finds by a posting. An upgraded ledger counts its older items in the [migration](../docs/membership.md#the-migration-to-version-6).
- **Every page before the end passes something proven:** a row, a stored listing, or a write of the account. That bounds the lists that remain claims too.

## Options

| Option | Result |
|---|---|
| A deferred `Increase` in each operation (reasoned) | A failed run discards its calls, so senders need engine code. Steps of an atomic transaction would count twice. Each operation would restate its parties, and its work digest would change. |
| Counters inside `Account` and `Item` (reasoned) | No further leaf, but released clients require the exact lengths of both. |
| A hash chain of events (reasoned) | It proves a page that ends inside a chunk, but needs 32 bytes for each role, and a hash for each event in the serial commit. |
| An index of items by owner in the state (reasoned) | It proves each page of an inventory. Owner, drop and serial need 24 bytes, but a key has 18, and every mint would write another leaf. |
| Accept a page without proof as a claim, for old gateways (reasoned) | Any gateway could then strip the proof. New clients therefore need new gateways for these lists. |

## Cost

`go test ./internal/ledger/execution -run '^$' -bench Counters -cpu 1 -benchtime 200x -count 3` alternates both rules on 6,000,000 accounts. These are its three runs, on a busy 32-core EPYC, for one transaction.
They include all other changes of version 6.

| Workload | Verification under rules 5, then 6 | Data for each verifier | Effects for gateways and archives |
|---|---|---|---|
| Drop, `--work 1000` | 120.5, 122.4, 124.0 µs; 123.7, 125.1, 127.6 µs (+2.6%) | 747 B; 755 B (+1.0%) | 334 B; 363 B (+8.7%) |
| Drop, no work | 39.8, 33.9, 35.6 µs; 42.9, 36.3, 38.6 µs | The same | The same |
| Uniform transfers, no work | 41.1, 37.3, 44.4 µs; 44.9, 42.4, 48.3 µs | 1,163 B; 1,174 B | 406 B; 454 B |
| Listings and resales, no work (one run) | 37.5 µs; 43.8 µs | 971 B; 1,071 B | 338 B; 373 B |

Execution gains about 3 µs too. A profile put 1.5 µs of that in the serial commit, of which a quarter was an error message for each absent item, since removed. Field 128 differs from all other fields in its first bit,
so an account's counters share its path and hide no further hash. An item's counters cannot, because serials fill the key. The state gains one entry for each active account and each changed item.

On a small network at 1,000 tx/s, three readers got 8,426 pages of the busiest lists without an error or a repeated request. A page took 9 to 20 ms on average, and at most 258 ms.

## What went wrong

- The first benchmark showed no further byte, because its accounts had no counters yet. It now repeats them.
- A posting for each lost item changed the archived indexes of earlier rules, which gateways then replaced (`TestStoredArchiveIsAccepted`). It now needs a write of counters.
- A sponsored resale could already write 17 keys, the bound of the decoder. With six counters, such a chunk would not have decoded. The bound is now 24. That was found by reading, and no test builds such a chunk.
- Ending an item's history at the count 0 would let a gateway hide a mint in the chunk of the first change, and then prove the item absent below it. That page must now show the mint or an older write.
  Random forgeries did not find this when the check was removed, so it has its own test.

## Limits

- Only the last page of an inventory reveals an omission from an earlier one. The client cannot tell which gateway made it, and fails.
- A page of a busy account can have 254 events beyond its limit, which matters on a slow link.
- An aged development genesis has items that no gateway indexes, so its inventories stay claims.
