# References with invisible characters credited a payment again

**Found by** an independent model tester.

**Symptom.** Both clients signed `card-1` followed by U+3164, U+FE0F, U+034F or U+115F. The ledger compares bytes, so the payment
was credited once for each spelling.

**Cause.** The check knew only the general categories Cc and Cf. Those characters are letters and marks that Unicode lists as
default ignorable.

**Fix.** Both clients also refuse default ignorable code points, every separator but U+0020, six symbols that are drawn blank, and
text that is not in normalization form C, which has the same effect. Allowing only ASCII was rejected, because references in other
scripts are legitimate. For the same reason, similar letters of different scripts stay allowed. Normalizing silently was rejected,
because the result would differ from a reference that was credited before.

**Tests.** `TestValidateRejectsReferencesThatLookLikeAnother`, and "a reference that looks like another is not signed" in
`sdk/test/mistakes.test.ts`.

**Cost.** Such references can no longer be signed. Those on the ledger can still be read.
