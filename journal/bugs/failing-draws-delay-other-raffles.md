# A flood of failing draws delays the draws of other raffles

**Found by:** An independent model tester.

**How it showed:** With real processes and about 95 failing draws per second from 150 accounts, 12 valid draws took 0.9 to 54 s, with a median of 6 s. All executed
while the flood lasted. In a shorter run, one of 12 exceeded the script's timeout of 30 s.

**Cause:** A chunk runs only its first four draws, because each may cost every verifier a pairing. A gateway resubmits a congested draw after a random delay of up to 2 s,
so each attempt competes anew, as at any contended key.

**Fix:** None. The delay is random and has no fixed bound, but the attacker pays four fees for every chunk that it fills, and a raffle can be drawn for 30 days. Counting
only the draws that reach the pairing would not help, because anyone can close a raffle and send wrong seals for it. Sending the oldest retries first would help only
against a flood through the same gateway. Not counting a failed draw would let one chunk cost each verifier 128 pairings. Refusing or skipping a wrong seal before
the chunk, like a bad signature, would make each pairing free. And a flood of valid draws, at three fees each, fills the same four places. Only a fee that grows with
the demand would end the contention, and the ledger has one fixed fee. All were only reasoned about.

The delay cannot change the winners, which the seal of the close and the entries fix. It could make a raffle expire, with a refund of every entry, only if four
draws preceded the valid one in every attempt for 30 days. That is over a million attempts, and four fees for each chunk of that time. This too was only reasoned about.

**Test:** `TestFailingDrawsDoNotDelayAValidOne` is expected to fail. `TestChunkVerifiesABoundedNumberOfSeals` shows the limit.

**Cost:** None.
