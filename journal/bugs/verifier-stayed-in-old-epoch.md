# A restored verifier stayed in its old epoch

**Found by:** An independent model tester.

**How it showed:** After all executors of the genesis had been replaced, a verifier from its backup never left epoch 0.

**Cause:** A running role learned of epochs only from its own traffic, and a verifier contacts only executors.

**Fix:** A node that has had no message of a consensus node or an executor for 10 s polls random members of every role. A node without a role polls the same members.
Polling at all times was rejected, because every node would in time connect to every other.

**Test:** `epoch.TestRunningNodeLearnsTheEpochFromAnyMember`.

**Cost:** Two requests per second from a node that is cut off.
