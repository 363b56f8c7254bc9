# A ready node lacked its recovered share in keys.json

**Found by:** An independent model tester.

**How it showed:** Two nodes recovered their shares from peers and reported ready. Fresh backups of them had no share, and restoring all nodes lost the seal key.

**Cause:** A recovered share went to `changes/`, and moved to `keys.json` only at the next start or epoch.

**Fix:** The agent stores its share in `keys.json` in the tick in which it gets it, checks the file every 5 s, and is not serving while the file lacks it.

**Test:** `membership.TestReadyNodeHasItsRecoveredShareInItsKeys`.

**Cost:** One read of `keys.json` every 5 s on a consensus node.
