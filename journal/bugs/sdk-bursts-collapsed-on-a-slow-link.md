# A burst of SDK calls collapsed on a slow link

**Found by** a model tester.

**Symptom.** Of 3,000 concurrent payments with idempotency keys over 20 Mbit/s, up to 1,587 timed out, after 80 MB of downloads. Of 2,500 reads over 1.5 Mbit/s, up to 2,273 did.

**Cause.** A batch had 3 s however steadily its bytes arrived, and its calls were then batched again.

**Fix.** The timeout of a batch of reads or submissions restarts while it gets its share of 120 kbit/s, a caller waits, and [every other gateway has failed recently](sdk-stayed-on-a-congested-gateway.md). Only 16 KiB for each entry count, so a gateway cannot hold a call with padding.
With few gateways, both bursts now succeed, with 32 MB and 2.6 MB.

The Go client passed both, because its latest reads share one proof. Its batches now get the timeout of a slow download once every gateway has failed,
which cut the scenario "slow link" from 40 s to 5 s.

**Still open.** A model tester repeated the 2,500 reads on a busy machine. With 6 or 10 gateways, 4 of 8 bursts had 849 to 1,518 timeouts, and with 1 to 4 gateways none of 7 had any.
Every other gateway must fail before a timeout restarts, and their partial answers use the same link and are discarded. `bursts.test.ts` has the expected failure, in simulated time.

**Test.** The scenario "slow link", against both clients, and `transfers.test.ts`.

**Cost.** A burst whose answers take longer than `timeoutMs` still times out. With `createTransport`, the SDK sees no bytes and keeps the fixed timeout.
