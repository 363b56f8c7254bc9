# The error page of a proxy counted as damage to the archive

**Found by** a model, as a suspicion, and an independent model tester, with real processes.

**How it showed.** If a proxy answered for the bucket with its own 404, a read gave "object does not exist". With status 200 and an HTML page, a read
gave that page as the object, and a listing was empty. The executors reported their segments as lost and denied having them, so an emptied one
was ready without its history. By the code, a gateway that is building its index also stopped counting them.

**Cause.** The S3 client turns every 404 into `NoSuchKey`, and decodes any well-formed document as a listing.

**Fix.** A 404 without an S3 error document means absence only if a listing confirms it, as for a denied read. An empty listing, or a body that is HTML or lacks
`Content-Range` counts only if the read of an absent object fails. All other cases are an outage. A first attempt refused the type `text/html`, and missed a page without a type.
A second checked only `Content-Range`, and another model tester showed that nginx sends it with a static page.

**Tests.** `TestPageOfAProxyIsNeitherAbsenceNorContent` and `TestStaticPageThatHonoursRangesIsNoContent` fail without the fix. `TestAbsenceIsReportedWithOrWithoutAnErrorDocument` covers real absence.

**Cost.** One further request in each of those cases.
