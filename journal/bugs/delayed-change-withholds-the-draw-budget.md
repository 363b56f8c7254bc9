# A delayed change withheld its renewal of the draw budget

Suspected by a model tester, and reproduced with real processes.

**How it showed.** Nothing was sealed, and two executors had new disks. The operators approved a renewal together with the replacement of a third executor, as the manual advises.
The change waited for the two, which are ready only after the next seal. With a lost batch and a spent budget, that seal needs the renewal.

**Cause.** The role learned of a renewal only from the complete change, which the agent stores after the check of the members.

**Fix.** Once a quorum has approved and only that check delays the change, the agent makes the role vote for the renewal. The end of the epoch still waits.

**Tests.** `TestDrawBudgetIsRenewedWhileTheChangeWaitsForExecutors` with processes, and `membership.TestRenewalOfTheDrawBudgetWaitsForNoMember`.

**Cost.** A renewal stays if the operators then withdraw the delayed change.
