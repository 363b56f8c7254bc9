# Long tests

## Problem

The README's test command took 34 minutes on 2 cores at `ccfd265`: 27 in `test`, and 12 in the system simulation. The aim was about 10.

## Options

| Option | Result |
|---|---|
| A build constraint on each long file | Reasoned only. The scenario files share helpers, so each would need a split, and `-run` with the tag forgotten would pass without a test. |
| `testing.Short` | Reasoned only. The plain command would stay slow. |
| **Skip at run time, unless the tag `long` or a `-run` pattern is given** | Chosen. Every test compiles in every build, a skip is reported, and a command that names a test still runs it. |

A new scenario in `test` is long unless a list names it, so the default run does not grow by accident. The list has the demo, the operations,
crashes, an empty disk, the stored ledgers and Byzantine nodes. The simulator keeps one seed of each kind with real signatures.

## Measured

One run of each part on a busy 32-core machine. The whole command was not timed on 2 cores.

| Part | CPU time |
|---|---|
| Compiling, vetting and linking with an empty cache, on 12 cores | 460 s |
| All other packages with `GOMAXPROCS=2`, before the test of the escape rate (16 s) became a long one | 418 s |
| The system simulation | 44 s |
| `test`, pinned to 2 cores, where it took 112 s | 190 s |

That is about 1,100 s, or 9 minutes of two busy cores. With a warm build cache it is 5 to 6.

## From a fresh clone

One run of both README commands at 22a1795, in order, on 2 pinned cores. The build cache was empty, and the modules were already downloaded.
A simulator sweep at the lowest priority also ran on those cores, and the promise check on others.

| Command | Wall time | CPU time | Result |
|---|---|---|---|
| `go run ./cmd/remint demo` | 2 min 57 s | 315 s | All 800 transactions sealed, and the audit passed |
| `go test -tags byzantine ./...` | 12 min 24 s | 921 s | 75 packages passed, and 2 had [one failed test each](promise-check.md#the-release-checks-at-22a1795) |
