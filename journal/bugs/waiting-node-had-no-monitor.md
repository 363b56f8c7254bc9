# A node that waited for a binary served no monitor endpoint

**Found by:** An independent model tester.

**How it showed:** A node that started in an epoch for which it had no binary answered neither `/readyz` nor `/metrics`, so `RemintUpgradeRequired` could not fire.

**Cause:** The wait preceded the start of the monitor server.

**Fix:** The wait serves the endpoints itself, with the reason and `remint_rules_unsupported`.

**Test:** `launch.TestWaitingProcessReportsItsReason`.

**Cost:** None measured. It is not on the path of a transaction.
