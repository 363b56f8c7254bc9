# One dishonest gateway made a key open a second account

**Found by** an independent model tester.

**Symptom.** `FindOrOpenAccount` opened a second account if the gateway that it asked left the first out of `ListKeyAccounts`, even
with honest gateways in the client's list.

**Cause.** The state maps a key to an account only through a link, so nothing proves that a key without one is unused. The client
believed the first list that it got.

**Fix.** Both clients ask every gateway at once, and verify each account that any of them names. A lagging gateway counts too. Each search has
a timeout, and a named account whose keys no gateway proves is an error. Endless pages delay a sign-up but do not prevent it.

**Still open.** A client that reaches no honest gateway can be misled. A rule that records a key's accounts in the state was designed but not built:

- No rule covers the keys of the genesis or of heights before its activation, because a transaction cannot scan the state.
- An entry with the first or the last account fails. The gateway sees a new key first, and can add it to its own account and remove it again.
- A count of holders cannot be decremented, because `finish_recovery` removes keys that its payload does not name, and a run declares its keys.
- An append-only list for each key would work, but `create_account` would allocate twice in one run, which the contract's host does not support.

**Tests.** `TestOneHonestGatewayPreventsASecondAccount` and `sdk/test/key-accounts.test.ts`. `TestOnlyDishonestGatewaysOpenNoSecondAccount` is expected to fail.

**Cost.** Opening an account sends one request to each gateway, and a silent one delays it by the silence timeout. Go first waited eight times
as long, which a second model tester found (`TestSilentGatewayDelaysASignUpByOneSilenceTimeout`).
