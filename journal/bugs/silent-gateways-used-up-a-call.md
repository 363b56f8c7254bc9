# Silent gateways used up a call

**Found by** a model tester. The table of scenarios then showed the Go client's part.

**Symptom.** The SDK never reached a working gateway behind three silent ones. One silent gateway turned `NotFoundError` and `NonceUsedError` into timeouts.
Go's `Read` likewise never reported a rejection beside a silent gateway.

**Cause.** The SDK waited 12 s for each gateway in turn, in each of the three rounds that confirm a denial. Go's `Read` needed a rejection from every gateway.

**Fix.** After a timeout, both clients probe all gateways at once, and rank those without an answer last. The SDK's `Failover` begins the next attempt after
`silenceTimeoutMs` without a byte, and all remaining ones after two slow gateways. It waits for a silent gateway only once while it confirms a rejection.
Go's lists and lookups probe the ejected gateways at once after a rejection. Its `Read` asks every gateway once, and reports the rejection after three rounds.

**Rejected, by reasoning.** Cancelling an SDK attempt after 0.6 s, as submissions do, would let a near dishonest gateway overrule a far honest one. The overdue attempt stays open instead.

**Test.** The scenarios "60 silent", "silent, frozen and stalling" and the two of a denial, against both clients.

**Cost.** One status request to each gateway after a timeout. Go's attempts are still sequential: each gateway that answers probes but not the call costs it 9 s, and
each silent one delays the rejection of a `Read` by 0.6 s, or by 2.5 s if it is outside `PreferredCount`.
