# An outage of the peers' archives counted as the loss of their blocks

Suspected by an independent model tester, and reproduced in a package test.

**How it showed.** An executor was emptied while the archive of its peers was unmounted. It became ready without the old heights. A
change of members could then replace the executors whose archives had the only copies.

**Cause.** A node claims only the archived heights that it can serve. An executor gives up heights that every other one denies, and took
the empty claims for denials.

**Fix.** `Holdings`, in peer protocol 5, says whether the sender's archive is unavailable or not yet listed. Such a claim denies nothing.
Claiming the heights regardless was rejected: a gateway would prune on the word of a node that has not seen its archive.

**Test.** `TestOutageOfThePeersArchivesIsNoDenial`.

**Cost.** An executor that lacks heights which no other source has is not serving until the outage ends.
