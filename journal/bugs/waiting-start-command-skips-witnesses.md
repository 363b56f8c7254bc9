# A start command that waited before `exec` skipped every witness

Found by a model tester, with real processes. It was a regression of an [unreleased fix](upgrade-halts-during-an-archive-outage.md).

**How it showed.** Standby commands waited in `flock --no-fork` from before an activation. The consensus nodes were then lost and restored. They switched binaries, began the epoch
again and finalized its heights a second time, although every other node was intact.

**Cause.** `MeasureUptime` took the kernel's age of the process, which included `flock`. The node seemed older than its epoch, and asked no witness.

**Fix.** The uptime begins at the first trial that this process made as the node. A switch also polls the other roles again, as in the last release.

**Tests.** `TestWaitingStartCommandSkipsNoWitness` with processes, and `upgrade.TestUptimeBeginsAtTheFirstTrialOfThisProcess`.

**Cost.** One small file in a consensus node's directory, and the poll at a switch, which was not timed.
