# A gateway that stopped as sealing halted gave no latest value until the halt ended

**Found by** an independent model tester.

**How it showed.** The verifiers and the gateways stopped together, and only the gateways started again. They held the last seal and ordering continued, but
6 of 6 latest reads failed with "the gateway is catching up". Gateways that stopped 3 s after the verifiers answered.

**Cause.** The gateway stored a bound on the block times of its receipts, which ran 1 s ahead so that no receipt waited for a sync. It became exact only after 1 s
without a seal. The next process waited for a seal at that time, which the halt did not produce.

**Fix.** The consensus nodes now [state their seal votes](restored-gateway-in-a-halt.md), which exclude a later receipt without any help from the disk. The bound is deleted.
A gateway with an empty disk now also resumes in a halt.

Rejected, by reasoning: making the bound exact at a clean stop does nothing for a crash.

**Tests.** `gateway.TestGatewayThatStopsAsSealingHaltsIsReady` and `TestGatewayThatStopsWithTheVerifiersUnderLoadIsReady` fail without the fix.

**Cost.** None beyond that of the other fix.
