# One silent or dishonest gateway made sign-ups fail

**Found by** an independent model tester, in [the fix that asks every gateway for a key's accounts](dishonest-gateway-omits-key-account.md).

**How it showed.** While one of three gateways was paused, every `findOrOpenAccount` with a timeout of 3 s failed. When one gateway named 256 arbitrary accounts for each key,
488 and 460 of 500 concurrent SDK sign-ups timed out, the process grew to 2.5 GB, and an unrelated read failed.

**Cause.** The wait for the lists did not depend on the call's timeout. Each named account costs a proof, and nothing bounded those proofs across calls.

**Fix.** Both clients wait at most half of the call's whole timeout for further lists. Half of the remaining time was rejected, because a dishonest gateway could
shorten that by delaying the earlier reads. The SDK proves one page of over 8 accounts at a time for each gateway, and a page that is still waiting when the lists time out counts as no answer.
All 1,000 sign-ups then succeeded, in under 7 s for 500, with 280 MB. The Go client has no such queue, and was not measured with false lists.

**Tests.** `TestSilentGatewayLeavesTimeForASignUp`, and in `sdk/test/key-accounts.test.ts` "a silent gateway leaves time for a sign-up with a short timeout" and
"a gateway's false lists do not multiply the proofs of concurrent sign-ups".

**Cost.** An honest gateway has less time to reveal the account of a key from before rules version 5. With scripted gateways, one that omitted the account and delayed all proofs hid it from
the second of two concurrent calls, if 8 former holders from before that version preceded it. Without the queue that takes a list of more than one page. But the overload also made requests to honest
gateways miss the silence timeout, which by reasoning hides an account that has no former holders at all.
