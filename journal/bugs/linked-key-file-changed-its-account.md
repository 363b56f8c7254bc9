# A key file changed its account silently

**Found by** an independent model tester, as a lead. A model reproduced it.

**Symptom.** `add-key --new-key FILE` accepted the file of a key that was linked to another account. Later commands with that file paid from the adding account.

**Cause.** The wallet refused only a file that records its account. A file that finds it by the link records none, and a recorded account takes precedence.

**Fix.** A direct command reads the link of an existing file, and refuses it if the key can sign for another linked account. `--public-key` still adds the key,
and leaves the file unchanged. `--draft` and `--sign-only` cannot ask the ledger, and still record the account.

**Test.** `TestFileOfALinkedKeyKeepsItsAccount`.

**Cost.** One or two reads if the file of `--new-key` exists.
