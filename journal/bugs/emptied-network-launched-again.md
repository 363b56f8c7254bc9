# Emptied nodes launched the network a second time

**Found by** an independent model tester.

**How it showed.** In epoch 0, 3 of 4 consensus nodes, executors and collectors started with an empty `data/`, and the fourth of each was down.
They sealed a second chain from the genesis, although every verifier was intact and held a draw of the first.

**Cause.** A launch [asked no verifier](restored-disks-revert-a-receipt.md), to save connections, and any start without other evidence counted as a launch.

**Fix.** A launch waits for all but f verifiers too, but for at most 16, and asks 32 random ones at a time. Any draw ends the launch, and the
node then needs all but f as at any other start. Asking only during the launch's timeout was rejected, because safety must not depend on a delay.

**Test.** `system.TestEmptiedNetworkIsNotLaunchedAgain`.

**Cost.** A new network orders nothing before those verifiers run. It could not seal a transaction without verifiers before either.

**Later.** With more than 24 verifiers, that sample could miss the only ones with a disk, as `system.TestLaunchWaitsForAllButFVerifiers` shows with 49.
A launch now waits for all but f, like any other start without a running quorum, and so connects each consensus node to each verifier.
