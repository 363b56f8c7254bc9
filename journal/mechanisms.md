# Shared mechanisms and explicit lifecycles

## Problem

Counted in the source: `simplex.Engine` had 97 methods that could each reach every field. `replica.Primary` had four mode
booleans, and three of its methods called the executor back before they returned. Ten tables held banned peers, and
thirteen expressions computed a backoff. The history checker had its own JSON parser, and the tests had three error assertions.

## How equivalence was checked

`TestSeeds -trace-hashes` prints a digest of the time of every event and the content of every message. Seeds 0 to 99,
1000 to 1099 and 2000 to 2099, with Byzantine nodes, have the same 300 hashes before and after the changes to the engine,
the primary, the backoffs and the bans (measured). The planted bugs are still caught. The hashes say nothing about the
client and the transport, which the simulator does not run, and little about the end of a 30 s ban.

The later changes (the fetchers, the replica's and the sealer's components, the verifier's task, the gateway's screening queue
and the renames) were checked in three steps, each with equal hashes for seeds 0 to 149 (measured). Those seeds never change
the epoch, so `TestEpochSeeds` now prints hashes too. Its seeds 0 to 49 agree across the change of the fetchers, and reach
every function of the history fetcher (measured with a coverage profile). No benchmark was run for these steps.

## The engine

It keeps 29 methods: the rules for proposing, counting votes and changing views. Seven components own the rest of the
state, and reach the engine through four named callbacks. Two enums replace a nil pointer and three flags.
The split **added** 163 lines, because each component declares its dependencies. What it gains is that the fetcher cannot
reach the voter, nor the rejoiner a block. Components that return their writes and sends as values would remove
the callbacks too, but would reorder events and so lose the check above (only reasoned).

## The primary

One enum names the ledger update in progress, and a catch-up is a value that is nil otherwise. A single enum for all
modes is wrong: an execution may overlap both a commit of own results and the start of a catch-up.

The executor used to report an abandoned result before it finished the execution. In the other order, the next block
would have started on top of that result. Now the primary receives each finalized block ID and compares for itself, so
either order works. No method that the executor calls invokes `OnChange`. Posting the callback as a new event would also
end the re-entry, but costs a turn of the loop between two executions (only reasoned).

## Libraries

CPU time on one core of a shared machine, three runs each (measured).

| Parser | ns per export line |
|---|---|
| Handwritten | 733, 460, 429 |
| `encoding/json` | 5,184, 3,784, 3,843 |
| `tidwall/gjson`, with validation and the handwritten field table | 1,541, 1,117, 1,140 |
| **`goccy/go-json`** | 566, 359, 459 |

The guess that no library could match the handwritten parser was wrong. `BenchmarkCheck`, run alternately with
`GOMAXPROCS=4`, checks 412,000, 463,000 and 423,000 lines/s before, and 459,000, 457,000 and 483,000 after, which is within
the noise. It allocates 10% more bytes, in three more objects per line. 126 lines are gone, and the fuzz test now
compares both records and rejections with `encoding/json`.

| Cache that retains 262,144 keys | ns per miss | Allocations per miss | Live heap |
|---|---|---|---|
| **`cache.Generational`** | 310, 302, 268 | 0 | 13 MB |
| `hashicorp/golang-lru` | 674, 530, 533 | 1 | 29 MB |

Each executor has such a miss for every transaction, so the cache stays. `cache.FIFO` stays because it is
bounded by cost, which `golang-lru` is not. Ristretto and Otter are, but they evict on other goroutines, which a seed
could not replay (only reasoned).

Tests use `testify/require`.

## Backoffs and bans

Package `backoff` replaces eleven expressions. The two in `simplex` grow by a factor of 1.5 and stay. A backoff library
brings its own random source and timers, and the remainder is five lines (only reasoned).

`node.BanList` replaces six tables, with two durations for invalid data. The follower's ban is now exactly 30 s, and not 30 status ticks
from the last invalid message.

The last four tables followed: the sealer's, the drawer's and the replica's two. The replica mixes penalties of 100 ms and 30 s,
so a new ban no longer shortens an earlier one. It also bans gateways, whose IDs are unbounded, so ended bans are removed.
Two corner cases differ (only reasoned). A gateway that served a false block stays banned when its lease lapses, where it used to
be forgotten after 5 s. An invalid snapshot page whose check outlasts its epoch no longer blames the executor that has the
sender's index in the next one.

A search of the whole tree for maps of peers to times, doubled delays and evictions found one more handwritten cache, the
verdicts of challenges, which is now a `cache.FIFO`. The penalties of clusters, leaders, relay routes and suppliers
stay: each is an input of a ranking, and none makes a node ignore a peer.

## The fetchers of seal records

Four components send a `SealRequest`.

| Fetcher | Asks | When | Accepts |
|---|---|---|---|
| `sealing` recovery | a consensus node that announced a higher seal | a height stalls | requested replies, with seal and evidence |
| `replica.historyFetcher` | an executor | the height is in an earlier epoch | requested replies, with seal and evidence |
| `follower` | consensus nodes, with the code that also fetches blocks | the stream has a gap | any record with a valid seal |
| `replica.evidenceChecker` | a random consensus node | a genuine seal came with false evidence | any other evidence of a known seal |

The first guess was that they share only the message. That was wrong for the first two, which had the same handler: track the
open requests, verify one reply at a time, select consecutive heights, keep the valid prefix and blame the sender for the rest.
That is now `follower.RecordFetcher`.

The other two treat a reply like a push, so all that they would share is one `Send` and one timer. The choice of the source
and the timeout stay with each owner. One rule for all would move events and so lose the check above, and as callbacks they
would be as long as they are now (only reasoned).

## Components that reached through their owner

| Type | Methods | Field declarations | What moved out |
|---|---|---|---|
| `sealing.Sealer` | 75 to 66 | 20 to 15 | the combiner, the offer queue, the fetcher, the chain position |
| `gateway.Gateway` | 54 to 51 | 26 to 22 | the screening queue, the forgery hooks |

The decision pool, the challenge queue and the batch searcher held the whole `Sealer`, and the backfill, the archiver and the
history fetcher the replica's whole `core`. Each now lists its dependencies. A result's four flags are two enums, and a
verifier task's four are one. The forgery hooks are methods of a type that is empty without the tag `byzantine`.

`Client` and `Committee` have about 70 methods each and stay: one is the public API, and the other is immutable. `Sealer` and
`Gateway` are still large. Eight helper types still hold their owner, among them `aggregation`, `follower.stream` and
`execution.blockExecution`.

## The application boundary after rules version 3

No import crosses it. Two things had leaked. The trace parser and the wallet listed the kinds that have a cosigner, a creator, a
reference or metadata, and now ask the definition. The help of every wallet command is unchanged (measured).

`protocol.Money` names the issuer and the marketplace fee, and stays. As opaque bytes they would make the genesis file and a
proposal unreadable, and a consensus node could not reject a fee above 100% without the application (only reasoned).

`deadcode -test` found eight constructors of the public client that nothing called. The seven for keys now have a test. The 200
longest rows of `duplicates` are generated code, import and constant blocks, encoders, and short runs of the same shape.

## Terms

`Standing` became `ChainState`.

| Word | Its one meaning | The others became |
|---|---|---|
| evidence | the signatures, draw and approvals behind a seal | batch certificates, `tagAccusation` |
| credit | the allowance of package `credit` | token bucket, budget, `Host.Increase`, a supplier's score, priority token, failure token |
| candidate | an option of a selection | pending proposal, `transactionState`, `resultState`, `completeChange` |
