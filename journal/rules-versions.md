# Rules versions

## Problem

At `198a0f1` the binary was the rules. A trial added an operation and upgraded one node at a time, as the manual said: the
two binaries computed different results, honest executors were convicted, and sealing stopped. Two faults also needed a
change of rules: `buy_drop` had no price bound, and account keys could have small order.

## Options (reasoned; the last was built)

| Option | Assessment |
|---|---|
| An activation height in each node's configuration | One wrong file gives a conviction, and an auditor cannot derive it from the genesis |
| A version in each block header | Changes signed formats that released clients decode, and every role would switch rules in mid-pipeline |
| A field of the parameters, which a change replaces | The epoch boundary already drains the pipeline, restarts each role and is proven from the genesis |

Version 1 is omitted from the JSON and from the genesis hash, so released files keep their chain ID.

## Details that were not obvious

- **The version is read before the rest of a change,** but after its proofs. A later version may add fields, and the strict
  parser would otherwise report a genuine transition as invalid.
- **A node without the rules does not save the transition and does not exit.** Saving erases obsolete key shares, which this
  binary cannot identify. Exiting would give a restart loop instead of a metric.
- **Workers do not follow epochs,** so each job carries the version and the work. The gateway's screening, its explorer and the
  audit all used the parameters of the genesis, and now use those of the height.
- **Decoding does not depend on the rules.** Admission turns a later form into `malformed`, before `bad_signature`, as the
  released decoder did. That left all parsers of transactions as they were.
- **`buy_drop` without a bound stays valid.** Rejecting it would break released programs, and it is safe after a verified read,
  because a drop never changes. The clients produce it only for the explicit price 2^64-1. Under version 1 the wallet does that
  read itself. The libraries sign offline, so they send the bound and get `malformed`.
- **A wrong creator is `unknown_drop`, and a weak key `invalid_argument`.** Released clients reject a receipt with a new code.
- **A key that is not a curve point is still accepted.** Nobody can sign for it, which is also true of the half of all mistyped
  keys that are points. The wallet and the genesis import already rejected both kinds. Accounts that got a weak key under
  version 1 keep it.

## Evidence (measured)

- 400 conflicting transactions, with version 2 forms and weak keys among them, give the same result ID under version 1 as
  in a build of `198a0f1` (`TestRules1GivesTheReleasedResults`).
- The released binary, as a client of new nodes, sealed 900 of 900 transactions and audited 1,832 under version 1. After the
  activation it sealed 900 of 900 and read an account. Its audit then stops at the boundary with an error.
