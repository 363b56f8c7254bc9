# A damaged small file blocks every start

**Found by** a model tester on commit 832d8504, in two forms.

| Damage | Before | Fix | Test |
|---|---|---|---|
| One bit of `data/sync-counts/STORE` | The node exited at every start, also after the store was moved away. | A damaged witness cannot vouch for its store, so that counts as having lost writes, and the node catches up by itself. | `host.TestDamagedWitnessCountsAsLostWritesOnce` |
| `data/owner.json` or `epochs/N.bin` | The error named no remedy. | It says which file to delete or copy. | `nodedir.TestDamagedOwnerAndTransitionNameTheirRemedy` |
| A failed rename or listing while a store opens | Pebble's clean-up made one of its goroutines panic, and the cause was never logged. | `reportingFS` reports both before Pebble sees them. | `pebblestore.TestFailedWritesAreReported` |

`TestWitnessOfAnotherVersionIsRefused` asserted the exit, and the first test replaces it. A flipped bit and a later version of that record look the same, and assuming lost writes is safe for both.
