# A restart forfeited the refund of a void's draws

Suspected by a model tester, and reproduced in a package test.

**How it showed.** All consensus nodes restarted before the block with a void was finalized. Its charge, of up to 192 of the 688 draws, was never lowered.

**Cause.** A node gets that block while it catches up, before it knows its abstention. `SettleVoids` then returned nothing, and was not called again.

**Fix.** The node keeps the block's heights until `Start`, and then votes for the counts that its shares and its abstention allow.

**Test.** `sealing.TestVoidThatIsFinalizedDuringARestartIsSettled`.

**Cost.** None.
