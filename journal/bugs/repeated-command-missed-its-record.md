# A repeated wallet command missed its saved transaction

**Found by** an independent model tester, in the [records of unfinished commands](repeated-wallet-command.md).

**Symptoms.** A `buy-drop` timed out under rules version 1, the network activated later rules, and the repeated command bought a second item.
A `rotate-key` with a key file that finds its account by the link timed out, and its repetition failed with "names no account". Neither key file could then sign without `--account`.

**Cause.** A record is named after the account and the operation, and both depended on the ledger. Under version 1 the wallet removes the bounds of a purchase
before it names the record. It also accepted a link only while the key could sign, which the rotation had ended.

**Fix.** The record has the name of the operation on the command line, and `lookup` finds it by the transaction's ID among those of the account.
One name for all purchases of a drop was rejected, because a saved purchase would then answer a command with a lower bound. A link now selects the account
also after the key's removal, like the account in a key file. A new transaction of that key gets `wrong_key`.

**Tests.** `TestRecordOfAPurchaseDoesNotDependOnTheRules` and `TestRepeatedRotationOfALinkedKeyResolvesItsTransaction`.

**Cost.** `lookup` reads the sender's records. `--sign-only` and `--draft` no longer notice that a linked key was removed.
