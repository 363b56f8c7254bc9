# Issuance, the marketplace fee and the fee pool

## Problem

Funds could neither enter nor leave, and nothing could read or spend the fee pool. The options below were only reasoned about.

## Paying the operators

The state changes only in chunks, and a run knows neither the members nor the convictions.

| Option | Assessment |
|---|---|
| Operators claim their shares | Needs a record of each epoch's pool and of each claim, and the members inside a run |
| A system transaction in an epoch's first block | Needs a batch without a collector, which every role would have to treat specially |
| A step before an epoch's first chunk (built) | Executors and verifiers have both committees already |

The pool's value names the epoch that it belongs to, and every executed transaction accesses that key anyway. So a chunk learns at no cost
whether it is the first, and an epoch without transactions needs no handling. A convicted node's share stays in the pool instead of raising the others'.
Shares are equal per node, although an executor costs more to run than a verifier: weights are a policy that nobody has specified.

## The supply

An overflow check needs the total, which the genesis state does not hold. Adding it there would not help released networks, so it is a parameter,
and the first issue or redemption copies it into a counter. Building a genesis state checks a stated supply against the balances.

An operator first typed the value for a change, so a typo gave a wrong proven supply, and a low one let the issuer overflow a balance. Consensus nodes hold no state and cannot
check it. Summing the state at the first issue would be a run without a bound. So `propose` derives the value from the genesis accounts, and every approval
rebuilds the genesis state root with it. A quorum of approvals includes an honest one.

## Smaller decisions

- **A redemption needs both the owner and the issuer.** An issuer that could redeem alone could confiscate.
- **An issue ignores sponsorships.** Otherwise a storefront that pays fees from the issuer's account would sign away the right to create funds.
- **References are permanent keys,** not nonces. A payment provider's ID is text, and its retry may come from a process that knows nothing else.
- **The marketplace account must be in the genesis.** A resale cannot declare an account that only the parameters name, and a credit to an absent
  account would create a corrupt record. Checking the number of accounts would have needed a fifth input for every transaction.

## Measured

A `small` devnet on 32 shared cores at a load average above 100. No call's size depends on its input.

| ms | Go, median of five | TypeScript, likewise | One command |
|---|---|---|---|
| Issue | 49 | 78 | 79, and 93 to redeem |
| Read the funds | 4.4 | 7.2 | 45 |
| Read a payment | 4.3 | 6.4 | |

The simulator checks at every sealed height that balances, escrows and the pool sum to the supply. 500 seeds passed.
