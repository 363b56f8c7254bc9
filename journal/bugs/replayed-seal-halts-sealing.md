# A seal that was replayed at a later height halted sealing

**Found by** an independent model tester, with one patched consensus node of 4.

**How it showed.** The faulty node sent one `sealNotice` with a genuine old seal and a height 40 above the tip. Sealing stopped at that
height, also after the node was gone, until the honest nodes restarted. Nobody was blamed.

**Cause.** A seal signs only the result's ID. The receiver verified the signature, and stored it under the notice's `Height`, which
nothing had checked. With a seal for that height in hand, it combined no votes and ignored every later notice.

**Fix.** A notice waits, one per sender and height, until the node knows a result of that height with the notice's ID. The result's
header has the height, and the ID is its hash. Only then is the signature verified and used. A waiting notice is still a hint to ask
for the seal record, which is verified by itself.

Rejected, by reasoning:

- Sending the header in the notice. A combiner can have a quorum of votes before it has the result, and could then not send one.
- Verifying each notice at once, and keeping several per height. Each faulty node could cost a pairing per height for ever.

The other messages of the role were read for the same mistake, and none has it. A `sealVote` also has an unsigned height, but counts
only for its authenticated sender, and a quorum includes an honest one. Sums and offers are filed under the header's own height.
Ballots, decisions, reports, tags and challenges sign their view or height and the epoch.

**Tests.** `sealing.TestSealReplayedAtAnotherHeightIsIgnored` and `sealing.TestSealNoticeWaitsForItsResult`. The simulator had missed it,
because up to 16 nodes send no notice and the faulty node still sealed. `system.TestReplaySeeds` now replays genuine messages of every type that a
run produces, and then silences their sender. With the bug planted, it stalls at seed 23 (`TestUnsignedHeightIsCaught`).

**Cost.** None on the normal path, where a result is known several message delays before its seal. No format changed.
