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
from the last invalid message. The sealer and the drawer still have their own tables. The
replica's two exclusion times also cover timeouts and refusals, and belong to its choice of a source.

## The fetchers of seal records

Four components send a `SealRequest`, and they were not merged (only reasoned). They share the message and little else,
so a common fetcher would take each column as a callback.

| Fetcher | Asks | When | Needs |
|---|---|---|---|
| `sealing` recovery | a consensus node that announced a higher seal | a height stalls | records to store and serve |
| `follower` | consensus nodes, with the code that also fetches blocks | the stream has a gap | the threshold signature |
| `replica.evidenceChecker` | a random consensus node | a genuine seal came with false approvals | other approvals of a known seal |
| `replica.historyFetcher` | an executor | the height is in an earlier epoch | both, under that epoch's committee |

## Terms

`Standing` became `ChainState`. The evidence of a proposal became its batch certificates, and the engine's candidate a
pending proposal. The admission credit became a token bucket, and the execution engine's two became a budget and an amount
of work, so that credit means the allowance of package `credit` or a payment into a balance. `execution` and `sealing`
still each have a type `candidate`, and evidence still names both a seal's approvals and the proof of a false tag.
