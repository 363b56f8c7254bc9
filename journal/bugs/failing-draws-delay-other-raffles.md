# A flood of failing draws delays the draws of other raffles

**Found by:** An independent model tester.

**How it showed:** With real processes and about 95 failing draws per second from 150 accounts, 12 valid draws took 0.9 to 54 s, with a median of 6 s. All executed
while the flood lasted. In a shorter run, one of 12 exceeded the script's timeout of 30 s.

**Cause:** A chunk runs only its first four draws, because each may cost every verifier a pairing. A gateway resubmits a congested draw after a random delay of up to 2 s,
so each attempt competes anew, as at any contended key.

**Fix:** From rules version 6 on, a seal check is exempt from the limit as the last of 16 operations of an atomic transaction. It then pays 16 fees, and its padding takes 16 of a
chunk's 128 positions, so a flood of those is ordinary load. A `Settler` or an `Opener` sends that form once the ledger has sealed past its first transaction for 2 s. The fix became necessary with
[packs](../packs.md), where one delayed reveal delays every later opening of its drop.

With 150 accounts that sent wrong seals to a small network, five packs opened in 1.2, 2.1, 8.0, 16.9 and 21.9 s without prepayment, and in 1.4 to 3.3 s with it. Each is one run on a busy machine.

The other options were only reasoned about. Counting only the draws that reach the pairing would not help, because anyone can close a raffle and send wrong seals for it. Sending the oldest
retries first would help only against a flood through the same gateway. Not counting a failed draw would let one chunk cost each verifier 128 pairings. Refusing a wrong seal before
the chunk would make each pairing free. A higher fee without the padding would not bound a chunk's time.

**Replaced** by [padding that the collector adds](../costly-work.md#seal-checks), because a plain draw could still be congested.

**Cost:** A chunk can have 12 pairings instead of 4. During a flood, a draw or a reveal costs 16 fees, or 17 if the first transaction executes too.
