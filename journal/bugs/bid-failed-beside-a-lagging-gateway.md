# The SDK's bid failed beside a lagging gateway

**Found by** a model tester.

**Symptom.** While the first gateway was cut off, a bid in a new auction paid a fee and failed with `auction_replaced`. Its idempotency key kept that failure.

**Cause.** Without an open auction, `bindBid` asked only the first ready gateway for its status, read the same absence again, and signed the present time as the end.

**Fix.** It then verifies the seal of every gateway, as Go does, and the highest becomes the least height of the second read.

**Test.** "a bid enters a new auction although the first gateway lags" in `bids.test.ts`.

**Cost.** A bid whose first read shows no open auction waits up to `silenceTimeoutMs` for a silent gateway.
