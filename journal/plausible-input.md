# Valid input that is almost certainly a mistake

## Problem

A start time in seconds is in January 1970, so tomorrow's drop opened at once. `membership propose` made an absent account the issuer, so
whoever created it next could issue funds. [Input validation](input-validation.md) had dealt with syntax, and these values are well formed.
We went through every field of operations, traces and the operators' commands, and asked what its usual mistakes would do. The options were only reasoned about.

## Where to check

A rule of the ledger would reach raw API users too, but not existing networks, and a heuristic could then never be loosened. So the clients
check before they sign, and `propose`, `approve` and `genesis init` before they publish. Stored files and history open unchanged. There is no override
flag, so each condition is narrow enough that no intended value meets it.

| Field | Mistake and effect | Condition |
|---|---|---|
| Times | Seconds or a duration open a drop at once. Microseconds never open it. | Outside the years 2001 to 5138. A comparison with the present would refuse a retry, and would depend on the clock. |
| `delay_ms` | 3 days in seconds let a stolen recovery key take the account in 4 minutes | Whole hours as seconds, but not whole minutes as milliseconds. A minimum of an hour would refuse tests and custodians. |
| `reference` | A trailing CR makes a retry a new payment. `undefined` succeeds once. | Surrounding space, invisible characters, and the texts of missing values |
| New keys | A typing error in `rotate_key` locks the account | Not of prime order. The earlier test for a curve point passed half of all errors, and this passes a sixteenth. |
| A trace's optional fields | `maxPrice` passed through as unknown, so the purchase had no bound | Equal to an optional field but for case, separators and `ms` |
| Issuer, payout accounts | An absent account | Proven through a gateway, unless it is in the genesis. Consensus nodes hold no state. |
| Work, block interval | Extra digits stop the ledger, which must seal the correction | Above 200 times the default |

## Not refused

A royalty of 5 may mean 5%, and a price may lack a digit, but both are also plausible as typed. A wrong fee can be corrected by another
change. Values that the ledger rejects with a code are still sent, so that traces can test those codes.
