# A Go submission could stop retrying after a skip

**Found by** an independent model tester, by reading.

**Symptom.** A copy was skipped, and the read of its nonce failed. The next copy was refused as overloaded, and `Submit` then sent nothing more until its
context ended.

**Cause.** The skipped copy still counted as open. While a copy is open, the client does not replace a refused one, so it waited for an answer that it already had.

**Fix.** A skip closes its copy before the nonce is read. The other answers already did so, or end the submission.

**Test.** `TestOverloadAfterASkipWithAFailedReadIsRetried`.

**Cost.** None.
