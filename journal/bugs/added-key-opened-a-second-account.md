# An added key signed in to a second, empty account

**Found by** a model tester, and by a review of the tests that had been changed to accept it.

**Symptom.** After `add_key`, `rotate_key` or `finish_recovery`, the new key's `FindOrOpenAccount` opened another account. `create-account --draft` and `--sign-only` gave a second
account to an existing key file.

**Cause.** [Rules version 6](../key-migration.md) link such a key only by its own `link_key`, which nothing sent by default, and a sign-up no longer looked for an account that holds the key.

**Fix.** The wallet has the secret of `--new-key`, so it sends `link_key` after the operation. A client knows only the public key, and so looks like a stranger. Before it opens an account for
a key without a link, a sign-up therefore asks one gateway for the key's accounts, and reads their keys with proofs. A holder gives `UnlinkedKeyError`, which the player confirms with `link_key`
or declines with `open_account`. A stranger thus causes that question, but neither captures nor blocks the sign-up, and cannot affect a linked key. `create-account` checks an existing key file in every mode.

A second model tester showed that this question fails the guide's sign-up on every retry, because that was one call without a handler. An owner who adds its own second key and a stranger who adds a new
player's key send the same transaction, so no call that has only the key can answer both correctly. The caller knows which case it has: the player is either registering or signing in. `SignUpNewKey` and
the SDK's `isNewKey` state the former, and read only the state, which no stranger's `add_key` reaches. The guide registers that way. The default stays the error, because a second account can receive a payment, and an error loses nothing.

**A proof under rules version 7.** The gateway's list could omit the account. Rules version 7 therefore appends to the state's list of holders again, as version 5 did. The three operations
still declare that key, so no earlier outcome changes, and gateways already answer its query. A sign-up proves the last 256 elements. It then asks the index as before, for the keys of version 6
and for longer lists. Reading a longer list whole would let former holders [stall a sign-up](long-holder-list-times-out.md). An earlier attempt had rejected this option, because it expected a new input.

**An unexamined holder.** A third model tester showed that one stranger could fill the 64 elements that a sign-up proved at first, after which an omitting gateway gave a second account.
A list with unexamined elements now gives `UnlinkedKeyError` for its first account, unless the last elements or the index show a present holder. That is the owner's account, unless strangers
added the key both before it and 256 times after it, and the gateway omits it. A stranger gains nothing, because keeping the key causes the same error for one fee.

**A stale list.** The same tester cut an honest gateway off for 3 s. The sign-in read the list from it, sent `open_account` through another, and got a second account in 6 of 6 runs.
Under rules version 7, an `open_account` with a conditional nonce fails with `key_exists` if the list has any element. A default sign-up sends that. After such a failure its reads are no older
than the receipt, so they show every holder from before the call. If all are former ones, it sends a plain `open_account`. The tester's script then named the account in 4 of 4 runs.

These options were only reasoned about:

| Option | Why not |
|---|---|
| Ask every gateway, and follow each list to its end | One gateway could [fail sign-ups](one-gateway-failed-sign-ups.md), and former holders could [block one](long-holder-list-times-out.md). One page of 64 bounds both. |
| An `open_account` with the examined length of the list | Earlier rules call a new layout malformed, and the SDK cannot prove the active version. They ignore a conditional nonce, and older clients decode the row. |
| Read the list again after the account is open | Only that call would fail. Every later one would find the new link. |
| Treat a key that this process has generated as new | A new phone generates its key, the old device adds it, and the phone signs in. |
| Let `add_key` succeed but stay pending until the key signs | The sign-up still sees one pending holder in both cases. |
| Require the added key's signature under new rules | It would remove the ambiguity for later keys, but breaks every program that adds a key by its public key, and leaves those of rules version 6. |
| Ask also for a key whose link is unsigned | Every sign-in would need a list, and a stranger could question the sign-in of every existing player. |

**Why the two requirements conflict.** In case A, the holder of key K adds it to their own account 5 from another device, which knows only the public key. In case B, a stranger with account 5 does so.
The transaction, the state and the arguments of `findOrOpenAccount` are equal, so the result is. A allows only account 5 or an error, and B only a new account. No rules separate them while an `add_key`
without K's signature succeeds. The error is the safer result: it names the account and can be answered, whereas a second account can receive payments unnoticed. `TestStrangerFailsNoDefaultSignUp` is expected to fail.

If somebody then sends `open_account` for K, the cases are again equal. In A it is a stranger's, and the sign-in should fail. In B it is the player's registration with `isNewKey`, and the sign-in must succeed.
The clients return the new account, because otherwise one `add_key` would fail every later sign-in of that player. `TestStrangerOpensNoSecondAccountForAnUnlinkedKey` is expected to fail.

**What else stays.** A gateway can still omit an account that got the key under rules version 6. `TestOmittingGatewayOpensNoSecondAccountForAKeyOfRules6` is expected to fail.
The wallet's `create-account` checks an existing key file only by reads, and `create_account` has no condition. `TestLaggingGatewayCreatesNoSecondAccountForAKeyFile` is expected to fail.
In every case the key finds an empty account that only it controls, and `link_key` still moves it.

**Tests.** `TestUnlinkedKeyOpensNoSecondAccount`, `TestKeyFromAnAtomicTransactionOpensNoSecondAccount`, `TestKeysOfTheGenesisAndOfMissingHeightsOpenNoSecondAccount` and their twin in
`network.test.ts` are restored. `TestOmittingGatewayOpensNoSecondAccountForAnUnlinkedKey`, `TestFormerHoldersAndAnOmittingGatewayHideNoAccount`, `TestLaggingGatewayOpensNoSecondAccount`, `TestNewKeySignsInToItsAccount`, `TestNewKeyGetsNoSecondAccount` and `TestNeitherFalseListsNorFormerHoldersPreventASignUp` cover the rest.
`TestKeyThatAnAccountGetsAfterTheActivationAffectsNoSignUp` asserts its earlier accounts for `SignUpNewKey`.

**Cost.** The first sign-up of a key takes two more requests, and needs a gateway whose index is current. A key with only former holders takes a second fee. Each added key takes an entry of the state for good. The wallet's three commands take one more transaction and fee.
