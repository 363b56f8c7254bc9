# A record of a sealed height stopped every start

**Found by** an independent model tester, under partitions and pauses of unchanged nodes.

**How it showed.** A consensus node ran and was ready. After its next stop it exited at every start, with `height N is not pending
after sealed height M`.

**Cause.** The handler of a signed result kept a pointer to the state of its height, advanced the heights, and then prepared a draw
share for that state. If the node already had the seals, the same signature could seal the height in between. The attempt was then
written after the height's values had been deleted, and the start rejected any value at a sealed height.

**Fix.** Both halves:

- The handler passes the height, and the voter looks it up again. No other code holds a state across a seal and then writes.
- A start ignores the values of sealed heights, as it already did for deleted ones. The node signs nothing at those heights, so they
  guard nothing. A disk that has such a record starts unchanged, and loads its votes and attempts of the unsealed heights.

Treating the disk as lost was rejected, because the node would abstain without a reason.

**Tests.** `sealing.TestSignatureThatCompletesSealsLeavesNoRecordOfTheirHeights` and
`sealing.TestStartIgnoresRecordsOfSealedHeightsAndKeepsTheOthers`.

**Cost.** None. An old record of about 200 bytes stays until retention deletes its height.
