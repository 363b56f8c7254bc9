# The SDK timed out for a used nonce

**Found by** an independent model tester.

**Symptom.** A repeated order and a revoked draft gave `TimeoutError` instead of `NonceUsedError`, on a gateway with `retained_heights` that had started with an empty disk.

**Cause.** Such a gateway answers `unavailable` for a used nonce whose transaction it cannot find. The SDK took that code for load, and did not read the nonce before the expiry.

**Fix.** From the second round over the gateways, `unavailable` prompts the same verified reads as a permanent refusal. Reading in the first round was
rejected, because it would delay the failover from a gateway that is only catching up.

**Test.** "a used nonce is reported although the gateway answers unavailable" in `sdk/test/failover.test.ts`.

**Cost.** The reads of the signers and their nonces for each later `unavailable`.
