# One failure of the working gateway cost a round of all silent ones

**Found by** CI. `TestScenarios/60_silent/submit` failed once under the race detector: after 60 s, the Go client was still waiting for one silent gateway after the other.

**Cause,** from reading the code. A call tried each gateway once in a round. After one failure of the only working gateway, such as a timeout on a busy machine, it therefore waited
for all 60 ejected ones, although a probe had readmitted the working one after half a second. The failure itself did not recur in 24 runs, so this cause is inferred.

**Fix.** A submission or a read ends its round before the ejected gateways if a tried one is healthy again. Other calls probe the ejected gateways at once, as they already did after a rejection.

**Tests.** `TestCallReturnsToAReadmittedGatewayBeforeTheEjectedOnes` and `TestFailoverSkipsSilentGatewaysBesideAHealthyOne`. Both fail without the fix.
