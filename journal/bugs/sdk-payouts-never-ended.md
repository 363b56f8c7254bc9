# A gateway kept the SDK's list of payouts from ending

**Found by** a model tester.

**Symptom.** A gateway invented one payout for each page, with epochs that descend from 2^64.

**Cause.** The SDK cannot prove payouts, and checked only their order.

**Fix.** Each epoch has a height, so an epoch above the sealed height fails that gateway. The list is thus finite, although a gateway can still invent as many rows as there are heights.
A tighter bound needs the proven epoch, which the SDK does not follow.

**Test.** "a payout of an epoch that has not begun is an error" in `completeness.test.ts`.

**Cost.** One read for a client that has not yet verified such a height.
