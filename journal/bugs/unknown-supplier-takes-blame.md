# An unknown executor could take the blame for missing pushes

**Found by:** A model that read the scheduler, as [the journal records](../release-reading.md).

**How it showed:** If f+1 executors named a `Supplier` outside the committee, a verifier ejected that index, kept its real supplier, and stored one more map entry. Nothing crashed.

**Cause:** The index had no range check.

**Fix:** Such a name does not count, so the first choice is blamed.

**Test:** `verifier.TestUnknownSupplierDoesNotTakeTheBlame`.

**Cost:** None.

Two related suspicions show no wait without bound, and the code stays:

- One executor whose requests precede the pushes does get honest suppliers ejected. That only changes their order. With all ten ejected, a pushed and a pulled chunk are
  approved within 0.3 s (`verifier.TestEjectionOfEverySupplierDelaysNoApproval`).
- With 4 or 16 verifiers, late ones are ejected too. With a delay that grows to 15 s in a minute, the longest wait for a seal was 2.2 s with 1 of 4, and 5.3 s with 5 of 16 and
  no idle cores (`sealing.TestLateVerifiersOfASmallNetworkCauseABoundedWait`).
