# An emptied gateway was ready before it had listed or filled its archive

Found by an independent model tester.

**How it showed.** With a bucket whose listing took 6 s, an emptied gateway answered `/readyz` with 200 while nearly all heights were
unindexed, and a history gave an error. With a new, empty archive, `/readyz` alternated during the backfill. An operator who empties
each ready gateway in turn could thus leave none with old histories.

**Cause.** The index waited only for heights that a listing had shown, or that it had indexed before. It also trusted its records of
index objects before it had compared them with the archive.

**Fix.** Until both listings have succeeded, every old height without local postings counts as pending. During a later outage, those
that are not indexed do. A gateway is also not ready while its archive lacks old heights that more than f executors may have.
It serves in all these cases.

**Tests.** `TestIndexIsPartialUntilTheArchiveIsListed` and `TestGatewayIsNotReadyUntilItHasFilledANewArchive`.

**Cost.** A gateway that restarts during an outage of its archive is not ready until that ends, like an executor.
