# A damaged manifest dropped a store's tables unnoticed

**Found by** two independent model testers, who inverted a bit of a `MANIFEST`, truncated it, or deleted its marker.

**Symptom.** The node started without a warning and was ready, but lacked blocks or votes. An executor never fetched the blocks
again, and a gateway denied a sealed payment. The same damage in `data/checkpoint` made every start exit with `the store has no state`.

**Cause.** Pebble takes an invalid edit for a torn tail and a missing marker for a new store, and it does not miss a log. It deleted
the unlisted tables and replayed the newest log. That log has the sync count and the archive's extent, so neither showed the loss.

**Fix.** Before Pebble opens a store, `checkIntegrity` requires that its files hold a prefix of its writes, which the sync count assumes.
Pebble deletes a log only after it has synced the edit that flushes it, so a lost edit shows as a missing log. The first unflushed log
must exist, older logs must have their trailer, and sequence numbers must continue. Logs need a marker, and a manifest the edits that were
synced before its marker. Otherwise the node exits, names the store and the remedy, and deletes nothing. A checkpoint is rebuilt,
also if it has no state or an invalid marker. For disks that are already damaged, the archive's extent is checked against the blocks once
more, and an absent block at a sealed height is `ErrNotRetained`. Votes that such a disk has lost leave no trace, so they stay undetected.

**Rejected**, by reasoning alone. Refusing every invalid tail would stop a node after a power loss, and miss a truncation between edits.
A file with the manifest's synced length costs a sync per flush and log, and does not cover stores of earlier releases.
Stopping the node at an absent block could race with the pruning of the next epoch.

**Tests.** `TestDamageToOneFileIsHarmlessOrDetectedBeforeAnyDeletion`, `TestLostEditOfAnIngestionIsCorruption`,
`TestCheckpointWithoutAStateIsMarkedAsCorrupt` and `TestBlocksThatADamagedStoreLostAreNotDeniedAndAreFetchedAgain`.
`TestStoreOpensAfterACrashAtAnyFileOperation` shows that no crash needs an operator, also during creation or a manifest's rotation.

**Cost.** A start reads the manifest and the unflushed logs twice, and an import flushes before each ingestion. The path of a transaction
is unchanged. The check relies on the order in which Pebble creates files, which the crash test would show to have changed.

**An index that is already damaged.** A further model tester showed that its lists still omitted the lost rows after the upgrade. Clearing the lists in the conversion
repaired that, and was withdrawn: an activation converts every gateway at the same moment, so all would stop serving while they read the items. The conversion now scans the
items once and adds their rows again while the lists answer. The gateway is ready after that. Surplus rows do no harm, because each is checked against the state.
`TestConversionRestoresTheRowsThatVersion2HasLost` shows it.

**An executor's `chain` that is already damaged** is not checked, and needs no check for sealed heights: their blocks are served from `archive`, as
`TestBlocksThatADamagedCopyHasLostAreServedFromTheArchive` shows. A copy that lacks unsealed blocks counts against f until they are sealed. The next epoch erases the store.
