# The storefront guide omitted holds and presales

**Found by** a model tester.

**Symptom.** After a hold, the guide's indexer had wrong balances, and its reconciliation reported what looked like omitted events. Its sponsor cosigned a presale purchase of a player whom nobody had admitted.

**Cause.** `listPostings` had no case for `hold_funds` or `release_funds`, and `approveRequest` checked the admission only for `buy_drop` and `enter_raffle`.

**Fix.** Each hold is an account of the index, which the reconciliation proves. `buy_presale` needs an admission.

**Test.** `TestStorefrontGuide` runs the guide, which now has a hold, a release and a presale without an admission.

**Cost.** None.
