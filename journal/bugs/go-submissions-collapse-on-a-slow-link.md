# A burst of Go submissions collapses on a slow link

**Found by** a model developer, who repeated the [SDK's bursts](sdk-bursts-collapsed-on-a-slow-link.md) with the Go client.

**Symptom.** The receipts of 2,500 concurrent payments need 9 s of a link of 1.5 Mbit/s. After 30 s, 1,212 had timed out with one URL, 1,024 with three and 1,854 with ten.
The link was a proxy with an unlimited buffer, which is worse than most real ones. A timeout is no wrong answer, and the outcome can be looked up.

**Cause.** One message has the receipts of a whole request. Both the stream's watchdog and the `stallDetector` count only whole messages, so they give up after 1.1 s of steady bytes.
Each retry then waits behind the rest of the abandoned response.

**Failed attempt.** Keeping the whole receipts of an unfinished message, as the SDK does, gave 764, 0 and 1,111 timeouts in one run each, and was removed. The SDK's requests have a connection each,
which it closes. Over HTTP/2 the abandoned bytes still arrive first.

**What a fix needs.** Bytes on the connection must count as progress for both timers, once the other gateways have proved no faster. Those timers also decide how soon clients leave a failed gateway, so that needs a measurement of an outage.

**Test.** `TestBurstOfSubmissionsSucceedsOverASlowLink`, which is allowed to fail.
