# Go rejected a valid draft by the limits of the genesis

**Found by** a model, while fixing the clients.

**Symptom.** The genesis had a `chunk_transactions` of 2, and a later epoch raised it. `NewDraft` and `ParseDraft` rejected a draft of 3 steps until
the client had called `GetCommittee`. The wallet could then neither show nor revoke a draft that another party could execute.

**Cause.** `ParseDraft` applied the limits of the known epoch, which is at first the genesis. It has no context, so it cannot look up a later one.

**Fix.** `ParseDraft` applies only the limits of the encoding. `NewDraft` applies those of the epoch, and looks up the latest one before it rejects a
draft. A draft that exceeds a lowered limit is refused as `malformed` when it is submitted. Looking up the epoch for every draft was rejected, because
it adds a request to each, and drafts may be made offline.

**Test.** `TestDraftFollowsTheLimitsOfTheLatestEpoch`.

**Cost.** A lookup of the epoch for a draft above the known limits.
