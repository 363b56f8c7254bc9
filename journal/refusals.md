# When the Go client may report a refusal

## Problem

`TestMediumByzantineNodesInEveryRole` once counted 886 executed transactions and 884 receipts. The client had reported the other two as
`overloaded`, after 26 to 29 s of a stall of verification. One of the two gateways ran `gateway:lie`, which orders a transaction and replaces
every fourth receipt with the refusal `cannot_pay_fee`.

A permanent refusal already kept `overloaded` from ending a submission. But the first receipts after a stall come with the time of the last seal before it.
Beyond `MaxStaleness`, the client discarded the refusal as that of a stale gateway, and counted the gateway as unreachable. One unreachable and one
overloaded gateway are unanimous.

`TestFalseRefusalsAfterALongStall` reproduces that on real processes, with a stall of over 35 s. One run of the old client executed 1,495 transactions for 1,473
receipts, and a log of its refusals showed exactly 22 on this path. Three runs of the new client had no difference. The first version of the test, with a
small window and a stall that was 5 s shorter, passed twice with the old client.

Reading found five more ways to a refusal for a transaction that may execute. Each has a test. Only the fourth needs a dishonest gateway or a faulty proxy.

| Way | Change |
|---|---|
| A call times out in a stall, and its resubmission finds an unused nonce and overloaded gateways. | Temporary refusals end only the first submission of a new nonce. |
| An order repeats its chosen nonce. A real gateway refuses it, whereas the scripted one ordered it, so no test saw a `RefusalError` replace `ErrNonceUsed`. | A chosen nonce counts as a resubmission, and `nonce_used` prompts a proven read. |
| A gateway orders a copy, passes its height by a snapshot, and answers the skip of its next copy with `unavailable`. | The code is `outcome_unknown`. |
| A stream fails with `resource_exhausted` or a dial error after its first message. | Only an error before that message means that nothing was ordered. |
| A hedge or a retry starts between the decision to report a refusal and the callback. | The decision closes the submission under its mutex. |

## Options

They were reasoned about, not measured. A gateway that orders a transaction and answers `overloaded` is indistinguishable from an honest one
until the transaction expires, so no option proves a refusal earlier.

| Option | Assessment |
|---|---|
| Never report overload, as in the SDK | Complete. But a server could not shed load, and an open-loop load would hold each refused transaction until its timeout. |
| Read the nonce before each refusal | One more request for each refusal, in overload. It misses an ordered, unsealed copy, and never ends during a long stall. |
| Distrust the refusals of a gateway that has forged a proof | A gateway that only refuses falsely is never caught. |
| **Report overload only if every answer so far says that nothing was ordered** | No further request. The error's text and documentation say that the outcome is open. |

Released clients take `outcome_unknown` for a permanent refusal. The SDK then reads the nonce, and the Go client no longer accepts `overloaded` from others.
