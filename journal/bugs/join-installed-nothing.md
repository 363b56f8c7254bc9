# membership join installed nothing beside an existing genesis file

**Found by:** An independent model tester.

**How it showed:** With `genesis.json` already in the directory, the command printed "joined", and the node then refused to start.

**Cause:** The file's existence stood for a complete installation.

**Fix:** The command checks each part by itself, and installs those that are missing.

**Test:** `ceremony.TestJoinInstallsANodeThatAlreadyHasTheGenesisFile`.

**Cost:** None measured. It is not on the path of a transaction.
