# Combiners seemed to hide a node

**Found by** a model tester, in the simulator. It was no bug of the product.

**How it showed.** With other victims, `TestCombinersCannotHideANode` counted direct votes at only 11 of 21 peers.

**Cause.** Those victims were combiners. They pass their own votes to 8 further peers in their bundles, which the test neither drops nor counts.
`TestCombinersCannotHideAnotherCombiner` now covers that case.

One of 7 victims was passed over as the first candidate of its period. That costs no progress: once a finalization is overdue, lagging nodes lead too.
