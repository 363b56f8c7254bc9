# A node with a corrupt state stayed down until an operator deleted it

Found by a model that compared the manual with the rule that a fault costs only time, and reproduced with real processes.

**How it showed.** With a missing state page or a wrong checksum in `data/checkpoint`, an executor or gateway exited at every start.
Its sealed blocks and its peers had everything to rebuild the state, and the manual told the operator to delete the directory.

**Cause.** Every storage failure only ended the process.

**Fix.** A node that stops for either reason first writes the file `data/checkpoint/corrupt`. The next start empties that directory,
and then takes the same path as after a deletion by hand. The node still exits once, with status 1, so the alert on restarts and the
log show the failing disk.

Rejected: a rebuild within the process, because a read of the trie cannot return an error, and Pebble cannot close after some failures.
A wrong state root at a start is not treated so: a corrupt block can cause it too, and the state would then be the intact part.
Corruption in any other store still needs an operator, because those hold votes, signatures or blocks.

**Test.** `TestCorruptStateIsRebuiltAtTheNextStart` covers a page that is read at the start, one that is read later, and a checksum.

**Cost.** None.
