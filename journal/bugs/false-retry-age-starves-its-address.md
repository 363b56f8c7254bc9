# A false retry age starved the other clients of its address

**Found by** an independent model tester, by reading.

**How it showed.** In the test pipeline, two clients at one address each offered twice the capacity, and one claimed an age of an hour. In 10 s the
gateway admitted about 10,000 transactions of that client and 20 of the other, whose honest retries fared no better.

**Cause.** Within an address, requests with `Remint-Retry-Age` always went first, and nothing proves that header. Players behind one NAT or untrusted proxy share an address.

**Fix.** Every fourth turn of an address ignores the age, and takes its newest or oldest request as if none had one. A liar then gains at most three quarters of the address's share.
A cap on the age was rejected by reasoning, because a liar would send the cap. So was a turn only for requests without an age, which leaves honest retries starved.

**Test.** `admission.TestFalseRetryAgeDoesNotStarveItsAddress`.

**Cost.** While new requests alone exceed an address's share, its transactions in doubt get three quarters of that share instead of all of it.
