# A wrong local clock gave old values and prevented revocations

**Found by** independent model testers.

**Symptoms.** A new client whose clock was 40 s slow returned a replayed balance as the latest. With a fast clock, a revocation sent
nothing because the offer "had expired". With a slow one, the revocation itself expired. The offer then executed. The wallet wrote
drafts that had already expired.

**Cause.** The local clock counted as right until a seal contradicted it, and a replay never does. Revocations and drafts used it
before any seal was known.

**Fix.** Only a time proof bounds the ledger's time from above. A local clock that agrees with the proof still decides within the
proof's 4 s of uncertainty, so that a short `MaxStaleness` works. A revocation is always sent, and expires no later than its target. The
ledger's time therefore decides whether it is too late, and its success cannot follow the eviction of the target's nonce. If it expires
earlier, it is signed again. The wallet asks for the status before it dates a draft.

Falling back to the local clock when no proof arrives was rejected, because the replaying gateway can withhold proofs. Always giving a
revocation its target's expiry was rejected, because sponsors refuse late expiries.

**Tests.** The scenarios "clock as slow as a replay" and "only a replaying gateway, clock as slow" of both clients,
`TestClockThatAgreesWithASealProvesNothing`, `TestRevocationFollowsTheLedgersTime` with its counterpart in `sdk/test/atomic.test.ts`, and
`TestDraftExpiresByTheLedgersTime`. Two tests that required no proof for a right clock now bound the number of proofs.

**Cost.** A new client's first read waits for one time proof, and fails without a consensus quorum unless it has `TrustLocalClock`.
