# Repairing an archive

## Problem

After all nodes had pruned, deleting segments from one archive changed no metric and no log line for an hour, and nothing
restored them, although other operators' archives had them. A new gateway never got those heights either. There were three causes:
the archive was listed hourly, a client's failed read never reached the archiver, and peers claimed and served only their disks.

## Options (reasoned)

| Question | Chosen | Rejected |
|---|---|---|
| Detection | Listings that take 1% of the time, at least 10 s apart, and every failed read | Reading all segments in turn: at 3,000 tx/s a year's archive is 14 TB, and buckets charge for it |
| Source | A peer serves its archive through the existing backfill | Access to other operators' buckets, which needs their credentials. Copying whole objects, which would need a second transfer protocol |
| Verification | Only by the receiver | Also by the sender, where any anonymous gateway could cause pairings |

My first version merged archived heights into the claim of the disk. Three things read that claim. A stalled node would have replayed all
history from archives instead of taking a snapshot, and every gateway that had joined late would have become unready at the upgrade.
`Holdings` now has both sets, and only the backfill of old heights and an executor's readiness use the second.

A repair can finish between two scrapes, so the alert reads a counter of lost heights as well as the gauge of missing ones.

## One failed read

Any failed read used to fail all others until a listing of the whole archive succeeded. A failure now only causes a read of an absent
object within a second, and that decides. A threshold of consecutive failures would still let one unreadable object disable the rest.

## Buckets

`minio.Client.PutObject` refuses a stream of unknown length with MD5 for Google's host. Spooling to a file would need disk space for a segment, so
the upload now sends its own parts of known length. It was tested against SeaweedFS and a mock with Google's host name, not against Google.
