# Dishonest gateways made a key open a second account

**Found by** an independent model tester.

**Symptom.** `FindOrOpenAccount` opened a second account if the gateway that it asked left the first out of `ListKeyAccounts`.

**Cause.** The state mapped a key to an account only through a link, so nothing proved that a key without one was unused.

**First fix.** Under rules version 5 the state has an append-only list of the accounts that got each key, and a new genesis lists its own. Both clients read the
list and each account's keys with proofs. They also ask every gateway, each with a timeout, for the accounts that the list cannot have.
They first used the list only if they knew of version 5, and a further model tester hid its activation from them. Always querying it would fail on the previous
release's gateways, so each append now also counts in an entry that those can prove, the link of an impossible key.
The append is a deferred host call: the run learns nothing, so no outcome and no dependency chain changes. These designs were only reasoned about:

- An entry with the first or the last account fails. The gateway sees a new key first, and can add it to its own account and remove it again.
- A flag "was ever used" lets that stranger block the sign-up for good. A count cannot be decremented, because `finish_recovery` removes keys that it does not name.
- A linked list needs no new host call, but each run reads its head. Creating many accounts for one key would then be `congested`, or `malformed` if atomic.

**What that left open.** A key that an account got before the activation is in no list, and needs one honest gateway. The sealed state is ordered by account, so
the only proof that no older account has a key is every older account, up to 60 million for each client. The activation cannot build the lists, because
each state change must fit in a chunk that a verifier can check. Refusing without a proof would end all sign-ups on every upgraded ledger. What remains is an
operation that lists the older accounts one by one behind a cursor, at a fee each. It was not built. A development genesis lists nothing, because its keys are public.

Reading every account was built and measured. It passes the test, which has 1,000 accounts, but added 3.3 and 5.9 s to a sign-up on 100,000 (Go, loopback, a busy machine).
That extrapolates to over 3 minutes for each sign-up on 6,000,000, so it was not kept. Strangers can also [lengthen a list](long-holder-list-times-out.md).

**Fix.** Rules version 6 [migrates the older keys](../key-migration.md) in one step for each block, and the clients read no list.

**Tests.** `TestOnlyDishonestGatewaysOpenNoSecondAccountForAKeyOfEarlierRules`, `TestSignUpDuringTheMigrationWaitsOnlyForUnlinkedKeys`, `TestStoredLedgersMigrateTheirKeys`,
and `key-accounts.test.ts` in the SDK.

**Cost of the first fix.** One state entry for each genesis account and each operation that gives a key, and 16 bytes of memory for each account while the genesis state is built.
Opening an account takes one or two more reads, and two for each former holder, which paid two fees. It also sends one request to each gateway, and a silent one delays it by the
silence timeout. Go first waited eight times as long, which a second model tester found.
