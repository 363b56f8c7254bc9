# An upgrade halted sealing during an outage of the archives

Found by a model tester, with real processes.

**How it showed.** One executor had no staged binary and another's bucket answered 503, or all archives shared one service that was down. The network sealed until
the operators activated a peer protocol. Every consensus node then waited for `the latest seal of their archive`, and an activation cannot be undone.

**Cause.** A process remembers in memory that it has rejoined, and the switch replaces that memory. The new binary therefore took it for a start after a possible restore.

**Fix.** A process that ran the node before its epoch began has forgotten no vote of that epoch. Joiners already skipped the outside seals for that reason, and the rule now
applies to every node whose chain has no block of the epoch yet. It still polls the executors, collectors and verifiers. No change has to wait for an archive.

Released binaries pass nothing on at a switch, but each runs a trial of the staged binary first. That trial writes `remint.uptime`, with the boot, PID and start tick of the
node's process and the monotonic time. Only the same process accepts the file, so neither a backup nor a program that ran before the node can supply it.

| Rejected | Why |
|---|---|
| The kernel's age of the process (built first) | It includes a start command that waited before `exec`, and [forked the chain](waiting-start-command-skips-witnesses.md). |
| Skip the poll of the other roles too (built first) | One wrong clock or age then overruled every witness. |
| A variable from the previous binary (reasoned) | Released binaries set none. |
| Count an executor with an unreadable archive as absent in `CheckChange` (reasoned) | The previous release makes that check, and the outage can begin after it. |

**Remaining assumption.** The start of the process is compared with the time of the previous epoch's last block. If every member is restored, and the clocks are set to before that
block too, a switch hears no gateway or archive. A node that first starts after that block waits like any restart, and so counts as faulty during an outage.

**A plain restart** still waits for the archives:

- In one run, every node crashes and the archive is down. In the other, every disk is rolled back to a snapshot of that moment, and the unreadable archive has later seals.
  All nodes have the same inputs in both, so they resume in both, which loses receipts, or wait in both.
- The `origin` file of an executor tells a copy from its original, but not a volume snapshot. Relying on it would give up the archive exactly when a site is being restored.
- An attempt to spare a restart of only the consensus nodes [lost a receipt](lagging-executor-hides-an-archive.md), and was undone.

`remint reject-seal --unread-archives` lets the operators state which run it is.

**Tests.** `TestUnreachableArchiveStopsNoUpgrade` and `TestUnreachableArchiveStopsNoJoinerThatTheQuorumNeeds` with processes, and `system.TestSwitchOfBinariesWaitsForNoWitness`.

**Cost.** None for transactions. Without `/proc`, a switch still counts as a restart.
