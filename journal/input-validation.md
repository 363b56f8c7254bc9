# Input validation

## Problem

Three reports had one cause: a library's lenient default decided what the user meant. pflag read `--to 0100` as 64,
encoding/json left a missing `role` at its zero value `collector`, and `net.SplitHostPort` accepted the host `127.0.0,1`.
Reading the code for the same kind found more: a missing `node_seed` gave the all-zero key, `tls_key_file` alone served plain
HTTP, an empty `listen` accepted no peer, `network start --host ''` started every machine's nodes, `site=a,verifier=1` lost its
verifiers, `--warmup-rate 0` ran at the full rate, and Latin-1 metadata in a trace was signed with replacement characters.

## Decisions (alternatives reasoned only)

| Input | Chosen | Rejected |
|---|---|---|
| Flags | One pass over the command tree wraps every value, and a test visits every numeric flag | A decimal flag type, which each new flag can omit |
| Repeated flags | An error in commands that sign or create keys | An error everywhere: scripts append overrides to `devnet` and `load` |
| JSON | One pass compares the tokens with the Go type. A member is required unless its tag has `omitempty` or `omitzero`, which is exactly when the writer may omit it, so every written file still opens | Pointer fields or a schema for each file, both opt-in. json/v2 refuses duplicates, but has no required members and is experimental in Go 1.26 |
| UTF-16 | Decoded if it has a byte order mark, as the accounts file already was. A NUL is an error that names the encoding | Refusing it: Windows PowerShell writes it for every `>` |
| Settings that contradict | Checked at the start and in `keygen` | Checked in `Load`: a running node loads `config.json` at each epoch, possibly during an edit |
| Hosts | Checked where they enter a registration, roster or proposal | Checked in `Registration.Verify`: a stored roster with one bad host would no longer open |

A member that is added to a stored format must have `omitzero`, or older files stop opening. Values are decoded a second time only
to locate an error, because a genesis has hundreds of BLS keys.

## Measured

Samples were rewritten with other line ends, encodings, number forms and common typing errors.

| File | Variants | Read correctly | Refused | Misread |
|---|---|---|---|---|
| Hosts | 11 | 9 | 2 | 0 |
| Accounts | 59 | 27 | 32 | 0 |
| `config.json` | 30 | 13 | 17 | 0 |
| Trace | 24 | 13 | 11 | 0 |
| Payout accounts | 22 | 12 | 10 | 0 |
| Registration with an operator and a contact | 43 | 14 | 29 | 0 |

Files whose lines end with CR alone are refused. An optional member that is `null` counts as absent, and an empty trace sends nothing.

A registration is signed, so any change to its text is refused, including a change of its Unicode normalization. Ten further payout files
found one misread: a node key that was listed twice, in different letter case, silently got the later account. Duplicates were found by
their text. They are now found by the decoded map key, which also gives a malformed key its line number.
