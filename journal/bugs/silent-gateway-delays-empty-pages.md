# A silent gateway delayed each empty page of a list

**Found by** a model, and reproduced with scripted gateways.

**Symptom.** While one gateway accepted requests and never answered, each empty page of a sparse history waited for its timeout: by default 9 s in Go and 12 s in the SDK.
An independent model tester then paused three of four gateways, and the sum of the timeouts made every call for that page fail. With a call timeout of 12 s or less, one paused gateway
sufficed in the SDK, and in Go it used up the context.

**Cause.** An empty page before the end is [compared with the other gateways' answers](unchecked-pages-and-amounts.md). The clients asked
all of them in turn for each page, also one that had just timed out.

**Fix.** The comparison asks the other gateways at once, under one timeout. It omits a gateway that has failed: in Go until its background probe readmits it, and in the SDK, which has no such probe,
for 35 s. So a gateway that sends endless empty pages still yields to an honest one, but only that much later after a failure of the honest one.
The comparison takes at most half of the call's remaining time. If that is below the silence timeout, a silent gateway does not count as failed,
because a late first answer could otherwise exclude the honest ones. A shorter fixed timeout was rejected, because an honest gateway reads old blocks for 2 s, and one on a slow link would then never be compared.

A further model tester limited the SDK's calls with an `AbortSignal` of 10 s, which always ended the comparison before the gateway was marked. An abort after the silence timeout now marks it.
That call still throws, because the SDK cannot know a signal's timeout, and the next ones succeed.

**Cost.** The first empty page still waited for the timeout, and in the SDK one page after each backoff.

**Replaced.** [Counters](../counters.md) made the comparison unnecessary, and it is deleted with its tests. A list now asks one gateway at a time.
