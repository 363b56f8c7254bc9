# Returning executors could not catch up while sealing was halted

Found by an independent model tester.

**How it showed.** f+1 executors returned after the others had moved their next height to archives, and f others were down. Sealing
needed the returning ones, and they never caught up, although the survivors had the state and every block.

**Cause.** Each way was closed. Replay asked only for blocks on the disks of peers. A snapshot began only if f+1 executors lacked the
height, and only f ran. And a page was proven against the latest, unsealed root, so it waited for a seal that needed the requester.

**Fix.**
- Replay takes whole blocks from any claimed copy, archives included, and goes on until executors serve parts again.
  A node that has lost only its state also replays the blocks on its own disk.
- After 10 s without a commit, one executor that lacks the height starts a snapshot, if the node is over 128 heights behind. A nearer
  node executes the heights again instead, which a partial snapshot from a faulty executor would prevent.
- A page that has waited 1 s for its seal is proven against the sealed state. The executor reverses its unsealed writes under the write
  lock, proves up to 64 pages and applies the writes again. A second trie was rejected for its memory.

**Tests.** `TestExecutorsReplayFromTheArchiveOfOneSurvivorDuringAHalt`, `TestExecutorsTakeTheStateOfOneSurvivorDuringAHalt` and
`TestLastExecutorReplaysItsOwnArchiveAndDiskAfterTheLossOfItsState`.
`TestReplayNeedsNoRecordsFromConsensus` refutes the suspicion that a replay needs seal records which consensus nodes have deleted.

**Cost.** While seals lag by over 1 s and a peer fetches a snapshot, execution may wait for up to half of the time. It is then ahead of the seals.
