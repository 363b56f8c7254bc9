# A burst of SDK calls collapsed on a slow link

**Found by** a model tester.

**Symptom.** Of 3,000 concurrent payments with idempotency keys over 20 Mbit/s, up to 1,587 timed out, after 80 MB of downloads. Of 2,500 reads over 1.5 Mbit/s, up to 2,273 did.

**Cause.** A batch had 3 s however steadily its bytes arrived, and its calls were then batched again.

**Fix.** The timeout of a batch of reads or submissions restarts while it gets its share of 120 kbit/s, a caller waits, and [every other gateway has failed recently](sdk-stayed-on-a-congested-gateway.md). Only 16 KiB for each entry count, so a gateway cannot hold a call with padding.
With few gateways, both bursts now succeed, with 32 MB and 2.6 MB.

The Go client passed both, because its latest reads share one proof. Its batches now get the timeout of a slow download once every gateway has failed,
which cut the scenario "slow link" from 40 s to 5 s.

**Many gateways.** A model tester repeated the 2,500 reads on a busy machine. With 6 or 10 gateways, 4 of 8 bursts had 849 to 1,518 timeouts, and with 1 to 4 gateways none of 7 had any.
Every other gateway must fail before a timeout restarts, and their partial answers used the same link and were discarded. Once all had failed, the copies of a later batch at all of them also outlasted their timeouts together.

**Second fix.** A batch that times out keeps the answers or receipts that have arrived whole, so the next gateway sends only the rest. In the SDK, only one request for each read may outlast its timeout.
Go discarded the answers of past reads in the same way, and now keeps them too.

| Real gateways behind one throttled link | Before | After |
|---|---|---|
| SDK, 2,500 reads, 1.5 Mbit/s, 10 URLs, 5 runs | 21.2 to 22.0 s, 4.0 MB | 14.6 to 15.1 s, 2.7 MB |
| SDK, 4,000 reads, 3 runs | 0, 1,024 and 2,988 timeouts | None, in 22.1 to 25.4 s |
| SDK, 2,500 payments, 2 and 3 runs | 1,322 and 1,370 timeouts | None, in 11.1 to 11.7 s |
| Go, 1,000 past reads, 480 kbit/s, 1 URL, one run | 1,000 timeouts at 30 s | 14.7 s, 0.9 MB |
| The same with 10 URLs | 943 timeouts | 14.9 s, 0.9 MB |

Go's latest reads share one proof, of which no part can be kept. It is short: 2,500 of them took 0.7 s over 1.5 Mbit/s with 10 URLs. [Its submissions still collapse](go-submissions-collapse-on-a-slow-link.md).

**Tests.** The scenario "slow link", against both clients, `transfers.test.ts`, `bursts.test.ts` and `TestAnswersBeforeATimeoutAreNotRequestedAgain`.

**Cost.** A burst whose answers take longer than `timeoutMs` still times out. With `createTransport`, the SDK sees no bytes and keeps the fixed timeout. Go holds a second copy of the response to past reads.
