# The backoff grew too slowly when all disks became slow

**Found by** a model tester, on real processes. It was a regression of 7a34a52e, which no release has.

**How it showed.** With 1.5 s added to each sync of all consensus nodes, ordering paused for up to 34 s instead of 21 s, with hundreds of changes of the leader.

**Cause.** The backoff added at most a quarter of the stall, so that faulty leaders cannot inflate it. A change of the leader needs no sync, so honest leaders
were replaced until the stall was four times as long as the timeout that they needed.

**Fix.** That limit does not apply up to 8 times the node's latest sync of a vote plus the round trip to its nearest quorum. The node measures both itself.
They only permit a backoff and cause none, so one slow sync lengthens no timeout.

Median and longest pause in seconds after the onset, in the simulator with 4 nodes and 20 seeds:

| Sync | One-way delay | 832d8504 | Before | After |
|---|---|---|---|---|
| 1.5 s | 1 ms | 9, 9 | 12, 12 | 9, 9 |
| 5 s | 1 ms | 30, 35 | 35, 40 | 30, 35 |
| 20 s | 1 ms | 120, 120 | 140, 180 | 120, 120 |
| 1.5 s | 100 ms | 9, 15 | 15, 22 | 9, 15 |
| none | 0.5 s | 4, 7 | 5, 7 | 4, 6 |
| none | 1.5 s | 17, 21 | 23, 28 | 16, 27 |
| none | 5 s | 71, 80 | 74, 100 | 63, 88 |

**Alternative.** A lower bound of four such syncs for every timeout gave 6 and 20 s in the first two rows. But one stalled sync would then delay the replacement of a failed leader.

**Test.** `consensus.TestTimeoutsAdaptToSlowSyncs`. Ordering resumes after 5 syncs, and after 7 without the fix.

**Cost.** None without a timeout.

**A separate cause.** After the onset of a one-way delay of 10 s, the pause is 216 to 327 s, against 130 to 168 s in 832d8504 (8 seeds). With 20 s it is 432 to 707 s, against 273 to 347 s.
The backoff is not the cause: without its limit the times are the same. Without the [rule against backdated blocks after a pause](pause-permits-backdated-blocks.md), the median
at 10 s is that of 832d8504. That entry has the fix.
