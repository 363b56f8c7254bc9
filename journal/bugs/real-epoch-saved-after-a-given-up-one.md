# A node saves the real epoch 2 after a given-up epoch 1, and exits after every emptying

Release 832d8504 has this bug too.

**Found by:** A model tester, with real processes.

**How it showed:** The members gave up epoch 1 while a gateway was offline, and made two changes, the second above the given-up height. The gateway returned, saved the real `epochs/2.bin` beside the given-up `1.bin`,
and exited with `empty its data directory`. It exited with the same advice after each of 6 emptyings, and no error named `epochs/`. Members use the same code, but were not tested.

**Cause:** `ApplyTransition` does not tie a transition to the previous one, so the real transition verifies in a given-up epoch with the same keys.
`compareRetained` confirms all saved epochs once more than f members hold the last transition, and that answer can arrive before a conflict about an earlier one, which `queryRetained` only samples.

**Fix:** An emptied node requests every retained transition in ascending order, three in each query, and confirms its epochs only when each has more than f holders of one role.
A conflict discards the epochs from that one on, which also repairs directories that already hold such a pair. A node with data can still save the pair, because a transition does not name
the previous one and its format is released. It then [exits](gateway-misses-a-given-up-epoch-after-another-change.md), and one emptying repairs it.

**Test:** `TestEmptiedGatewayDiscardsAGivenUpEpochBeforeAMatchingOne` and `TestEmptiedNodeComparesEachOfManyEpochs`.

**Cost:** An emptied node waits 250 ms for every three epochs beyond the first three.
