# An upgrade halted sealing during an outage of the archives

Found by a model tester, with real processes.

**How it showed.** One executor had no staged binary and another's bucket answered 503, or all archives shared one service that was down. The network sealed until
the operators activated a peer protocol. Every consensus node then waited for `the latest seal of their archive`, and an activation cannot be undone.

**Cause.** A process remembers in memory that it has rejoined, and the switch replaces that memory. The new binary therefore took it for a start after a possible restore.

**Fix.** A process that was running before its epoch began has forgotten no vote of that epoch. Joiners already skipped the outside seals for that reason. The rule now
applies to every node whose chain has no block of the epoch yet, and also skips the poll of the other roles, as an ordinary change of epoch does. The age of the process
comes from the kernel, which keeps it across `exec`, so the rule holds for a switch from a release that passes nothing on. No change has to wait for an archive.

| Rejected (reasoned) | Why |
|---|---|
| A variable or file from the previous binary | Released binaries write none, and a file would be in every backup. |
| Count an executor with an unreadable archive as absent in `CheckChange` | The previous release makes that check, and the outage can begin after it. |

**A plain restart.** An executor that has seen a block sealed since its own start was not restored after the network stopped. It now counts as having read its archive, so
a restart of only the consensus nodes no longer waits for one. If the executors stop too, the wait remains:

- In one run, every node crashes and the archive is down. In the other, every disk is rolled back to a snapshot of that moment, and the unreadable archive has later seals.
  All nodes have the same inputs in both, so they resume in both, which loses receipts, or wait in both.
- The `origin` file of an executor tells a copy from its original, but not a volume snapshot. Relying on it would give up the archive exactly when a site is being restored.

`remint reject-seal --unread-archives` lets the operators state which run it is.

**Tests.** `TestUnreachableArchiveStopsNoUpgrade` with processes, `system.TestSwitchOfBinariesWaitsForNoWitness` and `system.TestUnreachableArchiveStopsNoRestartOfOnlyTheConsensusNodes`.

**Cost.** None for transactions. Without `/proc`, a switch still counts as a restart, and the node logs that.
