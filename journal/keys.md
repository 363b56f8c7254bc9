# Passkeys, keyrings, links and recovery

## Problem

An account had one Ed25519 key, which a page had to keep in script-readable storage, and a lost phone lost everything. A retried
`create_account` made a second account, and nothing led from a key to its account. Released clients require an account record of exactly
40 bytes. Unless a figure is given, the options below were only reasoned about.

## Where the keys are

| Option | Assessment |
|---|---|
| One state entry for each key | A client cannot prove the list complete, and a recovery cannot remove all keys in a bounded run. |
| The hash of a passkey in the account record | Saves an entry for each player, but a read could not show the key. |
| **One keyring record beside the account** | Admission reads it only if the primary key does not match, so plain transactions have the same proofs. |

An account without a primary key holds a value that is no curve point. The zero key would have been wrong, because anybody can sign for it.
A key cannot remove itself, which prevents a lockout without counting keys, and proves that a remaining key works.

## Links

| Option | Assessment |
|---|---|
| An index in the gateway | Proves no absence, and cannot stop a second account. |
| `create_account` links its key | Its outcomes are fixed, and traces create many accounts with one key. |
| `add_key` links its key | An attacker adds the player's key to their own account first, and the player's purchases go there. |
| A proof of possession in each such operation | A second passkey prompt at sign-up, and signature checks inside the contract. |
| **`open_account` links a key to an account that only it controls, and otherwise only the key links itself** | Whoever registers a player's key first only pays the player's fee. |

A run does not learn the ID that it allocates, or all sign-ups would form a chain. Two host calls therefore store the link and the keyring
during the replay. A link's state key holds 136 bits of the key's hash, so each sign-up touches a random page of the state. That cost
was not measured on a state that exceeds its cache.

## Recovery

The contract could only compare the block's time. Counting the delay from the transaction's expiry needed no new host call, but one
distant expiry would have blocked the recovery for good. `StoreTime` stores the time without revealing it to the run.

A premature `finish_recovery` is a skip and not a failure. As a failure it would pay a fee, and a stolen recovery key could empty the
account before the delay had ended.

## Passkeys

ECDSA has two valid values of s, so a relay could change a transaction's ID. Only the lower is valid, and the SDK converts to it. All other
bytes of an assertion are signed. WebAuthn fixes the start of the client data, so a transaction holds only the rest, and no node parses JSON.
That rest has at most 384 bytes and the authenticator data 128, within the unchanged 1,024 of a transaction. Admission reads at most three further
keys: the sponsor's account and two keyrings of at most 312 bytes. At full depth they add about 1.3 MB to a chunk, whose limit is 8 MiB (computed).

`BenchmarkSignatureBatch`, µs per transaction in five runs at a load average of about 90:

| Signatures | Bytes | Valid | All forged |
|---|---|---|---|
| Ed25519 | 135 | 21 to 24 | 58 to 60 |
| Ed25519 and a sponsor | 236 | 39 to 48 | 118 to 126 |
| Passkey | 236 | 92 to 93 | 110 to 117 |
| Passkey and a sponsor | 333 | 137 to 145 | 145 to 181 |

P-256 has no batch verification. It adds 71 to 102 µs to a verifier's 730, and the higher figure is probably inflated by the load. The
executors' estimate of a job's cost still assumes one Ed25519 signature. No network was loaded with passkey transactions.

## Times of the calls

The `small` profile with `--work 100`, on a machine with a load average of 130. Go and TypeScript are medians of 8 to 501 calls, and the
wallet is one process each, with its start. All are in ms.

| Call | Go | TypeScript | Wallet |
|---|---|---|---|
| Sign a sponsored transfer; a drop with 512 bytes of metadata | 0.03; 0.04 | 3.0; 3.5 | |
| Parse and approve a request, with `PrivateKey`; with Web Crypto | | 0.7; 0.3 | |
| Submit a plain transfer, for comparison | 52 | 94 | 101 |
| Submit a sponsored transfer; that drop | 58; 54 | 103; 101 | 105; 115 |
| Open an account | 61 | 108 | 123 |
| Open 2,000 at once; repeat that (one run) | 454; 58 | 2,804; 1,343 | |
| Find an account with 1 key; with 9 | 8.9; 9.5 | 10.4; 9.6 | 47 |
| Read 1 key; 9 keys | 4.3; 4.5 | 4.6; 5.1 | 62; 37 |
| Add a key | 54 | 105 | 89 to 111 |
| Link or remove a key, and each step of a recovery | | | 79 to 106 |

The SDK signs a plain transfer in 0.7 ms. The rest of the 3.0 is the sponsor's signature and its check, which keeps a wrong sponsorship from
prompting the player and then timing out.
