# The manual stated guarantees without their limits

**Found by** a model that compared the documents with each other. It listed 13 contradictions.

**Symptom.** I18 omitted the restore of every witness and `reject-seal`. The progress guarantee omitted that a spent draw budget stops sealing after a lost batch. The table of further draws
omitted the worst case of a change of members. The clients' page named only whole blocks as what older clients cannot read, and the README counted three missed targets instead of five.

**Cause.** A fix that found a limit added it to the page of its own subject, and left the summary on another page absolute.

**Fix.** Each summary now states its limit, or links to it. The limits themselves are unchanged. Two of the 13 needed no change: the bound is for fewer than a third of the verifiers, as the
README says, and the runs' lengths are given beside their figures.

**Test.** None. The test of the Markdown files checks only links and names.
