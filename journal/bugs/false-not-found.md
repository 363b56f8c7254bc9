# Clients reported "not found" for data that exists

**Found by** independent model testers.

**Symptoms.** Go returned `ErrNotFound` for an executed transaction when a balancer chose a backfilling gateway three times. The SDK threw
`NotFoundError` at once after a balancer's HTTP 404, or after one forged answer behind a balancer. A filtered event stream that had never
been behind ended with "not found" at a reconnection, because the gateways had pruned the height of its last event.

**Cause.** One error stood for denials, forgeries and missing history. Connect maps HTTP 404 to `unimplemented`, which the SDK counted as a
rejection. A stream ignored the cursors that gateways report, because they are unproven.

**Fix.** Only a current gateway's denial gives "not found". Forgeries and missing history take three rounds, and then give `ErrUnavailable` or the
new `UnavailableError`. An unproven denial of a latest value is a forgery, since absence has a proof. HTTP 404 is retried like an outage.
A stream remembers each gateway's highest cursor. When it would end for missing history, which now takes eight rounds, it resumes from the lowest one.

A cursor above a gateway's height is denied only by a seal that is newer than the call, because a gateway that lags can also advance.

Always resuming from a reported cursor was rejected: one dishonest gateway could make an honest one skip events that it still has.
A stream whose own cursor is pruned keeps its documented "not found".

**Tests.** `TestGatewayThatCannotTellGivesNoErrNotFound`, `TestFilteredStreamSurvivesThePruningOfItsLastEvent`,
`TestStreamWaitsForAGatewayThatAdvancesButLags`, and their counterparts in
`sdk/test/failover.test.ts`. Two SDK tests now expect the new error and three rounds.

**Cost.** Programs that catch "not found" for a pruned height must catch the other error. A pruned stream takes about 3 s longer to end.
