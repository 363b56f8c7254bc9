# At an epoch change, a node warned that a backup would not restore it

**Found by** a model, in the logs of a resharing on 900 nodes.

**Symptom.** An honest consensus node logged `a backup of keys.json would not restore this node` once, although the file was current.

**Cause.** The membership agent checks `keys.json` every 5 s, for the epoch that it last saw. `SaveCommittee` replaces the share off the loop, before the agent learns of the new epoch.
A check in between found a share "of no epoch that the node knows". On a node that left, or lacked its new share, the same check wrote the erased share back until the agent's next tick.

**Fix.** `StoreShare` does nothing for an epoch whose successor is saved. The transition is saved before the share is replaced, and the check holds the same lock as that replacement.

**Test.** `TestCheckOfTheEndedEpochNeitherFailsNorRestoresItsShare`.

**Cost.** One `stat` for each check.
