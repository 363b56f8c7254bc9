# An epoch change replaced a linked keys.json, and a link hid an archive inside data/

**Found by:** An independent model tester.

**How it showed:** `keys.json` was a link to another volume. After a resharing it was a regular file, and the target had the old share. With a linked `data/`, the check accepted an archive inside it.

**Cause:** The atomic write renames a new file over the path, and the archive's check compared unresolved paths.

**Fix:** A node's own files are written at the link's target, and the check compares both the literal and the resolved paths.
Following links in every atomic write was rejected, because other operators can write to a ceremony's shared directory.

**Test:** `nodedir.TestResharingUpdatesTheTargetOfALink`, `launch.TestLinksDoNotHideAnArchiveInsideTheData`.

**Cost:** None measured. It is not on the path of a transaction.
