# The promise check damaged one segment twice

**Found by** a model, in a run of the promise check with new seeds.

**How it showed.** `TestPromiseArchive` with seed 21 expected an audit to fail after it had altered a segment, and the audit passed.

**Cause.** The test was wrong. It had drawn the segment that it had deleted and copied back 3 s before. A node was still repairing that loss, and replaced the file:
its creation time was 10 ms after the test's second damage, and it had a node's mode instead of the test's. The kept file passed an audit, which checks each page's SHA-256.

With different segments, seeds 21 to 23 then drew the first one, and failed the same way: a node had stored it again within 4 s. The test restarted only one gateway,
so another probably served it from its cache.

**Fix.** The two damages go to different segments, and every replica is stopped during each. Those seeds then pass. Each must still fail an audit that names the segment.

**Cost.** None. The product did not change.
