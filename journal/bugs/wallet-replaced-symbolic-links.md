# The wallet replaced a symbolic link by a copy

**Found by** a model tester, as a lead.

**Symptom.** Appending to a draft, or signing it, through a symbolic link replaced the link. The target lacked the change. A linked key file got a second copy of its secret when the wallet recorded its account.

**Cause.** The atomic write renames a new file to the given path. A draft's lock had that path too, so the link and its target had different locks.

**Fix.** Drafts, their locks, key files and receipts use the target of the link. A link without a target is an error.

**Test.** `TestWalletWritesThroughSymbolicLinks`.

**Cost.** The directory of the target must be writable.

**The first fix could overwrite another key.** A model tester entered a directory through a link, and ran `wallet new-key ../k.json`. `ResolveLinks` joined that path to the shell's logical
directory and removed `..` before it resolved the link, so the wallet checked one file and replaced another. Likewise, `keygen --dir ../node` replaced the `keys.json` of another node, also in release 832d8504.
It now resolves the path as the kernel does. The test is `TestParentOfALinkIsThatOfItsTarget`.
An archive's directory and that of `devnet` are still made absolute without resolving links. That was only read, and changing it could move an existing archive.
