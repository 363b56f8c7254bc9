# GetPipeline reported counts near 2^64

**Found by:** An independent model tester.

**How it showed:** For some seconds after a change of the epoch, a stage had about 2^64 samples.

**Cause:** Some metrics begin again in each epoch, and the response subtracted a sample from before that.

**Fix:** A series whose creation time has changed counts from zero.

**Test:** `gateway.TestPipelineCountsARestartedSeriesFromZero`.

**Cost:** None measured. It is not on the path of a transaction.
