# An index in PostgreSQL, and webhooks

A storefront had to write its own indexer on the event stream. One such indexer reached 2,600 events a second. Any of them implements the rules again, and cannot
see what has no event: the genesis, payouts, and listings that end with their key. The target is 50,000 verified events a second, twice a drop day.

## The source of the rows

These options were only reasoned about.

| Option | Result |
|---|---|
| Apply events by the rules | A third implementation of the rules, which every new operation would have to extend. |
| Decode the writes of sealed blocks, from the genesis accounts on | Needs `accounts.bin` and every height. A ledger whose gateways prune could never get an index. |
| Keep a trie beside the database | Checks every state root, but is a second store that must stay in step through crashes and restores. |
| **Decode the writes, after a snapshot from range proofs** | One way to start for the genesis, an old ledger and a gap. It needed the gateway's new method `ProveRange`. |

A gateway has only its latest state, so the pages of a snapshot have different heights. Replaying the writes from before the first page makes them consistent, as in
a node's snapshot. `--reconcile` goes the other way: it reverses the writes down to the index's height by their old values, so the indexer can keep running.
Pages are fetched one at a time, which makes the snapshot resumable by one key. At 80 ms that allows about 25,000 entries a second.

A listing depends on up to four further entries. SQL views could join them, but would repeat `ReadItemState`. The table `records` instead keeps those entries, and a change
of one derives its orders again in Go. Removing any of the four dependencies on grants, listing grants, the activation and an auction's item made a test fail.

## Speed

`BenchmarkIndex` times a backlog of 500,000 events over 1,000,000 accounts, from the start of the indexer to its last commit, and then reconciles. The players are uniform, which is the
worst case for the database. The gateway is in the same process. PostgreSQL 15 has `fsync` on, `shared_buffers=2GB` and `max_wal_size=8GB`. The 32 AMD EPYC cores were shared, with a load
average of 17 to 74, so the figures vary. The four designs ran alternately.

```sh
go test ./internal/tool/backoffice -run '^$' -bench Index -benchtime 1x -events 500000 -postgres /usr/lib/postgresql/15/bin
```

| Design | Commit | Events a second, 85% on one drop |
|---|---|---|
| History on two further connections, and every state row through `COPY` and `MERGE` | c5871f40 | 41,739, 41,877, 50,137 |
| Also: new rows straight by `COPY`, batches four times as large, and the next batch prepared meanwhile | d56fd355 | 60,567, 56,362, 64,823 |
| That design with everything in one transaction | 0efe7725 | 37,030, 37,029, 44,040 |
| **That design with the amounts of sales derived outside the transaction** | 9267d940 | **61,149, 76,186, 67,966** |

An earlier round, which was not completed, gave 40,451, 48,251 and 34,141 for the first three. Without a hot drop, the last design reaches 42,802, 41,554 and 48,865,
which misses 50,000: that mix changes 1.6 accounts for each event, and half of its events change a listing.

The three changes of the second row were not timed separately. By `pg_stat_statements`, a minted item took 12.8 µs through the staging table and 8.5 µs without it.
The transaction of the state now limits the rate, with 5.7 µs for each account. Spreading the state over several connections should be faster, but readers would see a balance
without its item, and prepared transactions are off by default in PostgreSQL. History can use other connections, because a view hides it until the state commits.

Accounts and serials are `bigint`, since they count from 0. Every number that a user chooses is `numeric(20)`. Reinterpreting those as signed would sort prices wrongly.

## A second pass

Trades still missed 50,000. The same benchmark ran three times, alternately with 3c97040c, on 32 AMD EPYC cores that ran nothing but the two mixes side by side.
The host delayed the first pair's virtual CPUs the most, and that pair has the lowest figures of 3c97040c.

| Events a second | 3c97040c | a551b422 |
|---|---|---|
| Trades and transfers | 31,713, 37,349, 40,830 | 48,198, 44,584, 46,825 |
| 85% on one drop | 44,133, 55,381, 62,788 | 57,935, 62,844, 59,613 |

**The target is still missed.** Four other runs of that design, with timers, gave 44,000 to 52,400. b8d13bf5 has three changes, which were not timed separately:

- A further connection reads `records` and derives the orders while the transaction writes the other tables. That work takes 1.6 to 2.0 s of a run of about 10 s.
- A listing no longer looks up and deletes the auction of its item.
- A new listing and its record go straight into their tables.

One backend is the floor: the transaction is busy for about 95% of a run. Of 9.3 s, accounts take 3.6, items 3.2, listings 1.4 and records 1.0.

| Failed attempt | Result |
|---|---|
| A plain `UPDATE` of balances from a narrow staging table (9fd7098b, removed by f78f37b0) | +7%, +2% and -2% beside the `MERGE`. Its `COPY` was 0.3 to 0.5 s shorter, but the update no faster. |
| `fillfactor = 80` for `items` | In one run its merge took 15% less, but the unchanged tables took about 12% less too. |

**A frozen gateway** let the index lag by 9.2 to 9.5 s, the timeout of a download. The Go client now gives every list, lookup and stream the detector of submissions:
it leaves a gateway that sends no byte, not even for a probe, while another answers. With `SIGSTOP` on each of two gateways in turn, the greatest lag of `progress.time_ms`
was 1.1 to 1.4 s in six stops. A shorter timeout was rejected by reasoning, because it would also fail slow disks and links. So was counting only the answers to probes, which queue behind a download.

## Two indexers

The first design relied on `idle_session_timeout` and `idle_in_transaction_session_timeout` to free the lock of a frozen indexer. Neither applies while the server waits for the
input of `COPY`, which is much of the time under load. A standby therefore ends such sessions itself.

## Restores

The first manual asked operators to stop the indexer during a restore without a transaction. A model that tested the index did not, and the sender registered its
endpoints in the empty table `webhooks`, whose primary key then failed. A test showed that the writer also applies heights once `progress` is loaded and other tables are not.
`pg_restore` adds each primary key after that table's rows, also with `--jobs`, so the writer and the senders now wait until all exist. Three plain and three parallel
restores under load then had no error and lost no webhook. The check is one catalog query for each commit and each step of a sender. The benchmarks were not repeated with it.

## Webhooks

One event for each request, in order, would allow 12 events a second at 80 ms. A message therefore has up to 100 events by default. `BenchmarkWebhooks` delivered
13,073 events a second on loopback with that default, in one run of 100,000 events, so an endpoint for all events falls behind during a drop and catches up afterwards.
The end of a message is stored before the first attempt, and its ID is the hash of its body, so a retry has the same ID in any process.

Standard Webhooks suggests giving up after some days, and disabling an endpoint after status 410. Either would lose events, so the sender retries without end. That costs one request in 5 minutes.
