# Testing a staged binary

## Problem

A binary that printed its versions but exited in `remint node` passed staging, and its activation stopped 17 of 17 nodes. Staging a
fixed one did not help, because every start executed `remint.active` without looking at `remint.staged`.

## What a test can do (reasoned)

| Option | Fault |
|---|---|
| Run the binary on a copy of the node's data | The copy takes as long and as much disk as the data, and the node's keys could sign twice |
| Go back to the old binary after a crash | It cannot run the new epoch, and the new one may have converted the stores |
| Only parse the configuration | Misses every defect in a role's start |
| **Load the real directory, then run the role for 200 ms on a scratch network** | Chosen. Misses defects that need real data or peers |

The running node repeats the trial with its own flags, user and sandbox, which `remint stage` does not have, and announces only a binary that passes.
The trial must print a fixed line, because a wrapper script can exit with 0 without running anything. It does not inherit a gateway's listener.

## What remains after a trial

A defect can still appear at the activation, so staging must repair it. At each start, a staged binary with the versions of the active one
replaces it. A staged binary with later versions must not, because it may be waiting for the next upgrade. The active binary makes that
check too, so it also works when the installed one is the previous release. If the active binary fails its trial, the installed one waits
and tests both files again. A process that crashes cannot wait, so that case needs a supervisor that restarts it.

`TestPromiseCrashingBinary` activates such a binary on 28 processes under load and repairs it by staging. All 1,778 transactions got their receipts.
