# Members were ready after the voters of a change had stopped

Found by a model while fixing readiness, and reproduced in a package test.

**How it showed.** A quorum voted for a change, and more than f of the voters stopped before its block. Collectors and executors then
answered `/readyz` with 200 until they missed a recent block, and verifiers for as long as the voters were down. The change had been
checked with those nodes running, so emptying one could leave the next epoch with more than f absent nodes.

**Cause.** A member took the epoch to continue unless more than f consensus nodes reported the opposite. Silence counted as a denial.

**Fix.** A member is ready only if a quorum answers that it has not voted. Any two quorums share an honest node, so no change has
its votes then. Counting silent nodes only beside a reported vote was rejected, because every voter may be down.

**Tests.** `outage.TestNoMemberIsReadyAfterTheVotersStop`. `TestVerifierSeesAbsencesDuringAnOrderingStall` expected a ready
verifier with all consensus nodes down, and now expects this reason.

**Cost.** No member is ready while more than f consensus nodes are unreachable, so an operator who restarts a verifier during such
a stall does so without that assurance. There is no further query, and transactions are not affected.
