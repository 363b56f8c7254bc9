# The application boundary

## Problem

I10 calls the contract a black box, but the marketplace's operations and failure codes were types of `protocol`, and the
engine called the marketplace directly. One operation was a case in separate switches for fields, encoding, JSON, inputs,
payment bound, run, counterparty and filter. The engine allowed one written key per transaction. Clients decoded strictly, so
one new operation would have blocked an event stream for good and failed a whole history page. `go list -deps ./client` showed
Pebble, Prometheus and Sentry.

Every stored and signed byte had to stay the same, and the serial commit could not get slower.

## Decision

- `protocol.Transaction.Payload` is the bytes between the expiry and the signature. The signature has a fixed length, so the
  existing encoding already was an envelope, without a length prefix.
- `contract` keeps what the envelope implies: accounts, nonces, the fee, admission, the host interface and the work loop.
- `execution.Application` has four methods. `DeclareOperation` runs once, at parsing, and fills a plain struct with the inputs, the
  payment bound and the required rules. The commit reads only that struct, and calls `MakeAllocatedKey` once per allocation.
- A run decodes the payload again, off the serial path and next to 620 µs of work.
- In `market` and in the SDK, an operation is one definition with a list of layouts. `buy_drop` has three, whose prefixes `5`,
  `10 0` and `10 1` replace a special case in both codecs.

## Options

All but the chosen one were only reasoned about.

| Option | Why not |
|---|---|
| The application returns an `Operation` interface value | One allocation per transaction, and dynamic calls in the commit |
| An engine that is generic in the operation type | The type parameter spreads to every role |
| Admission behind the interface too | Its two closures would escape to the heap for each transaction of the commit. Gateways and collectors also account for unpaid work by skip code, so fees are the ledger's concern. |
| One Go type per operation | `client.Operation` is public, with its fields |
| Collectors check only the envelope | They would batch malformed payloads, which pay no fee. They get the `Declarer` half of the interface. |
| A package-level registry of the application | Tests run two applications in one process |

## Clients

A receipt proves the hash of the bytes, so a client can verify what it cannot decode. Three things needed a convention:

- **The class of an unknown code.** A new skip that an old client takes for a failure would tell it that the nonce is consumed.
  Codes above 99 are therefore reserved for skips.
- **A later envelope.** Its key may have another length, so later formats put the account, nonce and expiry first.
- **An unknown record.** Decoding a known prefix was rejected: a drop with further terms would read as an ordinary one. A nil
  value means a proven absence, so a read returns a distinct error, which blames no gateway. A list counts such rows.

The export had a second obstacle, which only reading the code showed: it failed on the epoch transition, before any operation. The
error now carries the height at which the unknown rules begin.

The cost is that a client cannot check an unknown operation against its filter. A faulty gateway can add genuine but unrelated ones.

## Client dependencies

`protocol` imported `node` only for `MessageSpec`, which moved to `wire`. `state` needs only the `Store` interface, so the
Pebble implementation moved to its own package. Neither move suffices alone.

## Measured

Commit `2c6e812` against the same tree with the boundary, alternately, on a shared 32-core machine at a load above 100.

**Same bytes.** 1,000 random scenarios under both rules versions, with a block of mutated payloads each, gave 169,165
outcomes of all 22 codes. The hash of all executed blocks was equal. So was a checksum of the simulator's traces of an engine with two
workers over 200 of them, so the scheduling is the same too.

| Per transaction | Before | After |
|---|---|---|
| Serial commit, least of 600 blocks, five runs (µs) | 0.57, 0.79, 0.59, 0.58, 0.58 | 0.59, 0.58, 0.57, 0.60, 0.58 |
| Parsing, likewise (µs) | 0.33, 0.46, 0.34, 0.33, 0.34 | 0.44, 0.44, 0.42, 0.44, 0.42 |
| `BenchmarkVerifyChunk/work=0`, CPU (µs) | 34.0, 34.9, 45.0 | 46.7, 35.1, 34.6 |
| The same, allocations | 15.1 | 14.1 |
| `BenchmarkExecutorCPU`, speculation plus execution (µs) | 28.5, 27.2, 25.4 | 28.9, 28.0, 25.1 |
| The same, allocated bytes | 6,438 to 6,515 | 6,273 to 6,333 |
| `BenchmarkStoreHeights`, process CPU (µs) | 5.7, 5.5, 4.4 | 5.7, 5.6, 4.4 |
| Allocations in `indexHeights` | 2.0 | 1.0 |

The first two rows come from a temporary benchmark around `commitPrefix` and `parseChunks`. Parsing, which is parallel, takes 0.1 µs
more. It now includes deriving the inputs, which loading, speculation and the run each did before.

The index benchmark at first seemed to allocate once more per transaction. A memory profile put that in the benchmark's own
encoding of transactions. The index itself lost one, because the decoder now stays on the stack.
