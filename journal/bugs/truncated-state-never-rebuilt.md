# A state with a truncated or missing table was never rebuilt

Found by an independent model tester, with real processes.

**How it showed.** With one truncated or deleted `.sst` file in `data/checkpoint`, an executor or gateway exited at every start. A
flipped bit in the same file was repaired at the second start.

**Cause.** The [rebuild](corrupt-state-needs-an-operator.md) required an error that Pebble marks as corruption. Pebble does not mark
the errors with which it compares its tables with its manifest, nor that of a missing manifest.

**Fix.** `pebblestore.IsCorrupt` also accepts a missing file and a wrong table size. Pebble has no error type for the size, so the
function matches its text, and the test fails if a new version changes that.

Rejected (reasoned): a rebuild after any failure to open the store. A full disk or a wrong permission would then discard an intact state.

**Test.** `TestMissingOrTruncatedFileIsCorruption`.

**Cost.** None.

**Later.** Another model tester found that a missing format marker was not rebuilt either. `IsCorrupt` now includes it.
