# Drafts in the SDK and the wallet

Several parties sign one atomic transaction, and each must see all of it first. The options were only reasoned about.

| Problem | Option | Assessment |
|---|---|---|
| The wallet's input | A typed file of operations | It needs a second parser with the checks of every flag |
| | `--draft FILE` on each operation's command (built) | One process for each operation, and no new syntax |
| The draft file | Readable fields beside the bytes | An edited field could mislead a signer |
| | Only the bytes (built) | `sign-draft` prints what it has decoded |
| Existing sponsor handlers | Pass them atomic requests | One that checks only `buy_drop` would co-sign 16 unchecked purchases |
| | The SDK's option `allowAtomic` (built) | An unchanged handler refuses them |
| Events | One for each operation | They would share a cursor, so a restart could skip some |
| | One with `steps` of the same type (built) | An indexer applies its existing function to each step |

The SDK proves a refusal for a permission, an end time or a threshold from the keyring. No query reads a key's spending, so
`over_key_limit` needs the receipt of a copy that was skipped during the call.
