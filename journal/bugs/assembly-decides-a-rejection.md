# The pairing assembly decided rejections alone

**Found by** a model that reviewed commit 832d8504. No input shows it: 16,000 checks agreed with blst.

**Cause.** `isProductOne` took the answer of package `pairing` both ways on CPUs with AVX-512 IFMA. One false rejection would ban an honest
voter, and change a result, because `draw_raffle` and `reveal_packs` verify a seal. Machines with other CPUs would then disagree.

**Fix.** The assembly only confirms, as that of Ed25519 does. blst repeats each failed check and decides it.

**Test.** `bls.TestLibraryOverrulesAFalseRejection` plants a defect. `forEachPairing` now fails if blst has to overrule the assembly, so the fallback hides no defect from the differential tests.

**Cost.** A failed check takes one more pairing of blst, about 1.2 ms by the review's figure. A valid signature costs nothing more.
