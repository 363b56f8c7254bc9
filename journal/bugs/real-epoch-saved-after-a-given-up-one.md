# A node saves the real epoch 2 after a given-up epoch 1, and exits after every emptying

**Status:** Open. No fix was tried, for lack of time. Release 832d8504 has it too.

**Found by:** A model tester, with real processes.

**How it showed:** The members gave up epoch 1 while a gateway was offline, and made two changes, the second above the given-up height. The gateway returned, saved the real `epochs/2.bin` beside the given-up `1.bin`,
and exited with `empty its data directory`. It exited with the same advice after each of 6 emptyings, and no error named `epochs/`. Members use the same code, but were not tested.

**Cause:** `ApplyTransition` does not tie a transition to the previous one, so the real transition verifies in a given-up epoch with the same keys.
`compareRetained` confirms all saved epochs once more than f members hold the last transition, and that answer can arrive before a conflict about an earlier one, which `queryRetained` only samples.

**Proposed fix:** Request every retained transition, record the holders of each, and call `ConfirmEpochs` only when each has more than f holders of one role.
A conflict then discards the epochs from the first one that differs, which also repairs directories that already hold such a pair. The requests must keep within `maxPeerSends`.

**Test:** `TestEmptiedGatewayDiscardsAGivenUpEpochBeforeAMatchingOne`, an expected failure. It starts from the saved pair, and does not cover saving it.
