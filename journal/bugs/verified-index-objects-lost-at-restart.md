# A restarted gateway failed account histories for some seconds

**Found by** an independent model tester, who saw it once after an upgrade. A model then reproduced it on real processes, also after a plain kill.

**How it showed.** A serving gateway with an archive and `retained_heights` 200 answered `failed_precondition` for about 3 s, where an account's history reached
pruned heights. `/readyz` failed meanwhile. No list was short or wrong.

**Cause.** The record that an index object of the archive is verified was written without a sync. It became durable only with the next segment of local postings,
after up to 4,096 heights. A gateway that retains fewer heights than that loses both those records and the postings, and has pruned the blocks, so it verified
the objects again. The upgrade was a restart like any other.

**Fix.** Each record is synced. The released version does not do that, so the first start after it can still take that time.

**Test.** `index.TestVerifiedIndexObjectsSurviveACrash` fails without the fix.

**Cost.** One sync of the store `index` per index object, off the loop.
