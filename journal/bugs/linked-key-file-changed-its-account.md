# A key file changed its account silently

**Found by** an independent model tester, as a lead. A model reproduced it.

**Symptom.** `add-key --new-key FILE` accepted the file of a key that was linked to another account. Later commands with that file paid from the adding account.

**Cause.** The wallet refused only a file that records its account. A file that finds it by the link records none, and a recorded account takes precedence.

**Fix.** A direct command reads the link of an existing file, and refuses it if the key can sign for another linked account. `--public-key` still adds the key,
and leaves the file unchanged. `--draft` and `--sign-only` cannot ask the ledger, and the tester showed the same payment through a draft. So the
command that later sees the success reads the link too. If that names another account, it leaves the file unchanged and prints the `--account` to use.

**Test.** `TestFileOfALinkedKeyKeepsItsAccount` and `TestDraftKeepsTheAccountOfALinkedKeyFile`.

**Cost.** One or two reads if the file of `--new-key` exists.
