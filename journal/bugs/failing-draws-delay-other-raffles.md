# A flood of failing draws delays the draws of other raffles

**Found by:** An independent model tester.

**How it showed:** With real processes and about 95 failing draws per second from 150 accounts, 12 valid draws took 0.9 to 54 s, with a median of 6 s. All executed
while the flood lasted. In a shorter run, one of 12 exceeded the script's timeout of 30 s.

**Cause:** A chunk runs only its first four draws, because each may cost every verifier a pairing. A gateway resubmits a congested draw after a random delay of up to 2 s,
so each attempt competes anew, as at any contended key.

**Fix:** None. The delay is random and has no fixed bound, but the attacker pays four fees for every chunk that it fills, and a raffle can be drawn for 30 days. Counting
only the draws that reach the pairing would not help, because anyone can close a raffle and send wrong seals for it. Sending the oldest retries first would help only
against a flood through the same gateway. Both were only reasoned about.

**Test:** None. The limit of four is a documented rule.

**Cost:** None.
