# A long list of former holders made a sign-up time out

**Found by** an independent model tester, in the [lists of a key's holders](dishonest-gateway-omits-key-account.md).

**Symptom.** Strangers added and removed a key 76,000 times, for 152,000 fees. Every `findOrOpenAccount` for it then ended with `TimeoutError` after 30 s,
which names no remedy and invites a retry. Go needed 3 s, but its time also grew without a bound.

**Cause.** The clients proved every entry of a list that any account can lengthen.

**First fix.** Both clients refuse a list of over 16,384 entries after one read, with an error that names `link_key` and `open_account`. With real processes, the SDK
opened the account in 8.7 s at 16,340 entries, and refused in 1 s at 16,530. So strangers can still make the call fail, for 32,770 fees. One of them can do that
for one fee by keeping the key, which gives `UnlinkedKeyError` and has the same remedy.

The tester then used 76,000 distinct accounts, and the SDK timed out in the gateways' lists, which it read first. Both clients now start with the proven list and its limit,
and the SDK skips the accounts of that list in the others.

These were only reasoned about:

- Opening the account after a partial check lets a dishonest gateway buy a second account.
- Omitting repeated accounts does not bound the list, because a new holder costs about as much.
- Nor does removing former holders, because `finish_recovery` removes keys that it does not name.

**Fix.** Under rules version 6, adding a key to an account [does not affect its sign-up](../key-migration.md), and the clients walk no list. The limit and its error are gone.

**Tests.** `TestKeyThatAnAccountGetsAfterTheActivationAffectsNoSignUp`, `TestFormerHoldersNeitherPreventASignUpNorHideAnAccount`, and "concurrent sign-ups take one read each, also for a key with many former holders" in the SDK.

**Cost.** A key that an account has added must sign `link_key` before its sign-up, or it opens its own account.
