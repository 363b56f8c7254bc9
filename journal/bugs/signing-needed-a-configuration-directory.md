# The wallet could not sign with a new key without a home directory

**Found by** an independent model tester, in the fix that records the account of `--new-key` after a draft.

**Symptom.** Without `HOME`, or with a read-only one, `--new-key` failed together with `--sign-only` or `--draft`, even with `--nonce`.

**Cause.** These commands save the key file's path in the configuration directory, so that `submit-draft` or `lookup` can write the account into
the file. A failure to save it ended the command.

**Fix.** The command says that the file will not record its account, and continues. `create-account` checks a reused key against the ledger, or
refuses its second offline use (offline-command-opened-a-second-account.md). A command that sends without `--nonce` still needs the directory, because a repetition could otherwise pay twice.

**Test.** `TestSigningNeedsNoConfigurationDirectory`.

**Cost.** None.
