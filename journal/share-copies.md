# Copies of the encrypted key shares

## Problem

The promise check restored each machine in turn from the four files that the manual tells operators to keep, and waited for `/readyz` each
time. The backups were older than a resharing. Three consensus nodes recovered their shares from their peers, and the fourth never did.

A node that recovered its share did not get the encrypted shares of the others back, yet it was ready (I15). So each restore removed one copy
of the table. Two more restores would have lost the seal key. The manual also did not say that `keys.json` changes.

## Options (reasoned; the last was built)

| Option | Verdict |
|---|---|
| Only tell operators to repeat the backup | Done too, but readiness must not depend on it. |
| Fetch the table from one peer | Only a holder can check its entry, so a faulty peer could replace all entries. |
| Fetch the table that f+1 peers agree on | Fails when at most f directories are left, which the recovery procedure allows. |
| Commit to the table in the transition | Changes a signed format. |
| **Each holder encrypts its share to its own node key, and sends it to the peers that lack it** | Chosen. The connection authenticates the entry, and a wrong one harms only its sender. |

The new entry has the stored format of the others, with one value of weight 1. Its ephemeral key derives from the node key and the share, so
no pad encrypts two values. A dealer cannot use that key to obtain a disclosure, because it cannot prove possession. An entry is accepted only
while it is missing. This also gives a table to a holder that was absent, and to networks whose last resharing left none.

A node is ready with the entries of all but f members. Requiring all would let one down node block every restart. Entries of faulty
members count although they may be wrong, but the others' arrive within the same few ticks of 250 ms.

## A second defect

With all four consensus machines replaced from current backups, no node started its role. Each had only the genesis, for which its share was
wrong, and asked only the other consensus nodes for the next epoch. A node without a role now also asks the executors.
`epoch.TestNodeWithoutARoleLearnsTheEpochFromAnExecutor` keeps that.

## A second reading

A reader who had not written 218929a confirmed its argument: a sender can fill only its own missing entry, a holder compares each copy with its
public share, and a transition from an executor is verified like any other. The tests that it rewrote keep their checks.

It found an older gap in the table that a resharing saves. A confirmation named the change, which covers the commitments but not the
ciphertexts. One faulty dealer could give each holder a deal in which only that holder's value is valid. If the relayed deals arrived after the
confirmations, the change got its votes, and every node was ready without one valid copy of another's share.

A confirmation now counts only with equal digests of all deals, which the messages already had. Correct nodes converge on those, and a dealer changes its
digest at most twice. `membership.TestConfirmationOfAnotherDealDoesNotCount` failed before. From reading, a node that restarts between its
confirmation and the new epoch can still save such a deal, which spoils only its own table.
