# One request got a receipt and a refusal for the same bytes

**Found by** an independent model tester.

**Symptom.** A request held the same transaction first and last. During a stall the gateway ordered the first copy and refused the last
as `overloaded`, which claims that the request ordered nothing.

**Cause.** Admission decides on ranges of a request before any ID is computed, so it treats copies as separate transactions.

**Fix.** The service merges equal byte strings of a request before admission, and repeats the one answer for each index. That covers
every refusal, those of the prefilter included. Checking a refused range against the pending transactions was rejected: the first copy may
already have ended, or may not be screened yet, and hashing refused transactions on the loop would make overload more expensive.

**Test.** `TestCopiesInOneRequestShareTheirAnswer`.

**Cost.** One map insertion per transaction, outside the loop. `remint_gateway_submitted_total` counts such copies once.
