# Signing restarted the SDK's timeout

**Found by** a model tester.

**Symptom.** A payment with an idempotency key took 24 s with a Client's `timeoutMs` of 15 s.

**Cause.** The timer stopped for the signer, and then began from zero, which forgot the lookup of the key.

**Fix.** `Deadline.pauseDuring` resumes with the remaining time.

**Test.** "a deadline keeps the time that was used before a pause".

**Cost.** None.
