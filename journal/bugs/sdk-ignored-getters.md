# The SDK ignored an option that was a getter

**Found by** a model tester.

**Symptom.** Two calls of `submitOperation` paid twice if their options were an instance of a class with `get idempotencyKey()`.

**Cause.** The check of the options and each copy of them saw only own properties. The same held for a sponsor, a page's cursor and the optional fields of an operation, such as `creator`.

**Fix.** Every call now works on the result of `copyOptions`, which reads each option by its name and checks inherited ones too. Operations pass through `flattenObject`.

**Test.** "getters, inherited values and methods count as options and fields" and "an unrelated getter of an operation or of options is neither called nor rejected" in `idempotency.test.ts`.

**Failed attempt.** The first fix listed every getter, so it rejected a class with an unrelated one. Only the getters of known options and fields are read now.

**Cost.** A misspelled getter cannot be told from an unrelated one, and is ignored.
