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

These options were only reasoned about:

| Option | Why not |
|---|---|
| Ask every gateway, and follow each list to its end | One gateway could [fail sign-ups](one-gateway-failed-sign-ups.md), and former holders could [block one](long-holder-list-times-out.md). One page of 64 bounds both. |
| Record the first holder in the state under new rules | It is the only way to a proof, but misses every key that rules version 6 has added. A declaration also has no rules version, so the new input would change which older transactions are `congested`. |
| Require the added key's signature under new rules | It would remove the ambiguity for later keys, but breaks every program that adds a key by its public key, and leaves those of rules version 6. |
| Ask also for a key whose link is unsigned | Every sign-in would need a list, and a stranger could question the sign-in of every existing player. |

**What stays.** Until its `link_key`, the account of such a key is hidden by a gateway that omits it, by more former holders than a gateway checks for one page, or by a stranger's `open_account`. The key then finds an
empty account that only it controls, and `link_key` still moves it. `TestOmittingGatewayOpensNoSecondAccountForAnUnlinkedKey` is expected to fail. So is `TestStrangerFailsNoDefaultSignUp`:
a program that states nothing gets the error after a stranger's `add_key`.

**Tests.** `TestUnlinkedKeyOpensNoSecondAccount`, `TestKeyFromAnAtomicTransactionOpensNoSecondAccount`, `TestKeysOfTheGenesisAndOfMissingHeightsOpenNoSecondAccount` and their twin in
`network.test.ts` are restored. `TestNewKeySignsInToItsAccount`, `TestNewKeyGetsNoSecondAccount` and `TestNeitherFalseListsNorFormerHoldersPreventASignUp` cover the rest.
`TestKeyThatAnAccountGetsAfterTheActivationAffectsNoSignUp` asserts its earlier accounts for `SignUpNewKey`.

**Cost.** The first sign-up of a key takes one more request, and needs a gateway whose index is current. The wallet's three commands take one more transaction and fee.
