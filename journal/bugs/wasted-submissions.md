# The SDK signed malformed chains, and settlers of a small raffle paid twice

**Found by** an independent model tester.

**Symptoms.** The SDK signed an atomic transaction with 5 dependent operations, and resent it until its timeout. Four settlers of 40 entries paid
up to twice the necessary fees.

**Cause.** The SDK did not know which keys an operation uses. Each settler began with 16 entries, before it could notice the others.

**Fix.** The SDK lists the keys that operations read and write, and refuses a chain above the `congestion_limit` of the genesis.
Reporting the gateways' `malformed` instead was rejected, because it has no proof. A settler's first batch is one in 128 entries, from 1 to 16, and
contended batches together cover a third of the pending entries instead of half. In the lockstep simulation, 3 settlers pay 1.14 fees for each of 40
entries, and 10 pay 1.21 for each of 100.

That left each settler paying for the close and the draw, which [a second fix](settlers-race-for-every-step.md) addresses.

**Tests.** `TestConcurrentSettlersShareTheFees`, `sdk/test/settler.test.ts`, and "a chain of dependent operations that the ledger rejects is not signed" in
`sdk/test/mistakes.test.ts`.

**Cost.** A sole settler of a small raffle needs up to 4 more rounds.
