# After a snapshot, Submit answered "skipped" for an executed transaction

**Found by** an independent model tester.

**Symptom.** A gateway with an archive was paused while a pending transaction executed, and then took a snapshot. It ordered a second
copy, and answered with that copy's `nonce_used` skip, although `GetReceipt` returned `ok`.

**Cause.** Before it reports a skip, the gateway searches for an executed copy. It searched only its local heights, assuming that all
others precede the screening. A snapshot breaks that assumption.

**Fix.** A pending transaction records the height of its screening, up to which no copy has executed, and the search covers exactly the
later heights. If some of them are missing or only in the archive, the answer is `outcome_unknown`, and a resubmission finds the receipt.
A gateway without old heights now also returns the skip receipts that it used to refuse as `outcome_unknown`.

**Test.** `TestSnapshotHidesNoExecutedCopy`.

**Cost.** None. The search usually covers fewer heights.
