# A network with one consensus node could not replace its lost verifiers

**Found by** an independent model tester, in the fix of [the empty height that was sealed twice](restored-disks-seal-an-empty-height-twice.md).

**Symptom.** The only verifier was lost for good. The operator restarted the only consensus node with `--intact-nodes 0`, as the manual says, and proposed a new verifier.
No block was sealed, so the epoch never ended.

**Cause.** Seal votes went without verifiers only if the count exceeded f. With one node, the manual's count of n-1 equals f.

**Fix.** A count of n-1 has that effect too.

**Test.** `TestOnlyConsensusNodeSealsWithoutVerifiersByTheProcedure`.

**Cost.** With one consensus node, the flag of a recovery from a lost disk also lifts that wait, until the restart without it.
