# The wallet could open a second account for a key

**Found by** an independent model tester, in the fix that lets the wallet sign without a configuration directory. A model found the linked key while fixing it.

**Symptom.** `create-account --new-key k.json --draft`, `sign-draft` and `submit-draft` succeeded twice, and the key had two accounts. That took a missing
`HOME`, a submission from another machine, or a direct command that had timed out. A direct `create-account` also accepted the file of a key that `open-account --public-key` had linked.

**Cause.** `--draft` and `--sign-only` do not ask the ledger. They relied on the account in the key file, which only a submission with the same configuration
directory records. The direct command asked only for accounts without a link.

**Fix.** Each `create-account` marks the key file, and an offline one refuses a marked file. Its error names `--public-key` for a key that has no account. The direct
command also reads the link. Asking the ledger was rejected, because offline commands must work without a gateway. A first fix refused every existing file
if there was no configuration directory, which missed the other cases and broke a first use.

A direct command then still ignored the mark, as a model reproduced: it found no account in the ledger, and the earlier draft or unfinished transaction executed afterwards.
`open-account` neither set nor read the mark. Both commands now refuse a marked file, unless the ledger lets only one of the two operations succeed: both are `open_account`,
they share a nonce, or the saved transaction has provably expired. An expiry in the mark was rejected, because a later `--lifetime` extends a draft.
A file lock makes concurrent commands take turns. An offline command still cannot know of an account that the key got by other means.

The tester then found that the mark also blocks the correction of a used `--nonce`. The wallet now reads that nonce first, and signs and marks nothing if it is used.
A skip keeps the mark, because anyone can submit that transaction again until its expiry.

**Test.** `TestUnrecordedKeyGetsNoSecondAccountOffline`, `TestKeyGetsOneOfflineCreation`, `TestLinkedKeyGetsNoSecondAccount` and `wallet_creation_test.go`.

**Cost.** Replacing an expired draft, or changing the payer of `create-account`, needs `--public-key` or a new file. An older wallet cannot read a marked file until it has recorded its account.
