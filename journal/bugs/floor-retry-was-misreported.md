# A repeated buy-floor misreported its order

**Found by** a model tester.

**Symptom.** With `--receipt`, the retry of an order that had succeeded exited with 1, which invites a new order. Without it, the retry lacked `earlier_run` and looked like a second purchase.

**Cause.** The command refused the first run's receipt file before it looked for the order, and did not know which run had signed the outcome.

**Fix.** It checks the file only when it signs a new attempt, and marks an outcome that has none of its own signatures.

**Test.** The end of `test/floor_test.go`, which had required the unmarked output.

**Cost.** None.
