# A read of a missing height waited for a stopped gateway

**Found by** a model tester.

**Symptom.** With one of two gateways down, Go's read of an absent auction at a past height lasted until its context ended. The SDK gave `UnavailableError` in 0.4 s.

**Cause.** `read.handleFailure` counted unreachable gateways only beside a final rejection, and a missing height is none. Every query of `Read` at a pruned height had the same fault.
Lookups and lists use `failover`, which ends after three rounds.

**Fix.** Unreachable gateways count beside any rejection. A gateway that answers that it is overloaded or just behind no longer counts as unreachable. The tester's read ends in 0.08 s.
Beside a forged answer, a read still waits for the unreachable gateways, because that answer says nothing about the query.

**Test.** `TestUnreachableGatewayDoesNotHideAMissingHeight`.

**Cost.** If the only gateway with a height is down, its read fails with `ErrUnavailable` instead of waiting.
