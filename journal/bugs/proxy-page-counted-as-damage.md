# The error page of a proxy counted as damage to the archive

**Found by** a model, as a suspicion, and reproduced with a mock of the service.

**How it showed.** If a proxy answered for the bucket with its own 404, a read gave "object does not exist". With status 200 and an HTML page, a read
gave that page as the object, and a listing was empty. By the code, a node then reports its segments as lost, and a gateway that is building its index
stops counting them for readiness.

**Cause.** The S3 client turns every 404 into `NoSuchKey`, and decodes any well-formed document as a listing.

**Fix.** A 404 without an S3 error document means absence only if a listing confirms it, as for a denied read. A body of type `text/html` is no object.
An empty listing counts only if the service also answers a read. All other cases are an outage. Refusing every HTML response was rejected, because
a compatible service may give its empty replies that type.

**Tests.** `TestPageOfAProxyIsNeitherAbsenceNorContent` fails without the fix. `TestAbsenceIsReportedWithOrWithoutAnErrorDocument` covers real absence.

**Cost.** One further request after an empty listing, or after a 404 without an error document.
