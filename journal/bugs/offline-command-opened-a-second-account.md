# An offline command could open a second account for a key

**Found by** an independent model tester, in the fix that lets the wallet sign without a configuration directory.

**Symptom.** Without `HOME`, `create-account --new-key k.json --draft`, `sign-draft` and `submit-draft` succeeded twice, and the key had two accounts.

**Cause.** `--draft` and `--sign-only` do not ask the ledger. They rely on the account in the key file, which is not recorded without that directory.

**Fix.** If it cannot save the key file's path, an offline `create-account` refuses a file that existed before the command. Its error names
`--public-key` for a key that has no account. Asking the ledger was rejected, because these commands must work without a gateway.

**Test.** `TestUnrecordedKeyGetsNoSecondAccountOffline`.

**Cost.** Without a configuration directory, replacing an expired draft needs `--public-key` or a new file.
