# Limited keys, thresholds and delayed recovery changes

## Problem

Any key had full control of its account. A limit must neither serialize a busy sponsor nor add a read to a plain transaction.

## Options (reasoned)

| Question | Rejected | Chosen |
|---|---|---|
| Who counts spending | The run: each would observe the previous one's total | The serial commit, in a record that no run reads |
| What counts | The actual price, which admission does not know | Fees, and the declared amount or `max_price` of a success |
| The period | A sliding window, which needs a log | The UTC day, so a thief gets two limits around midnight |
| A threshold | Reading the keyring in every admission | The primary key moves into the keyring |
| A delayed change | A second transaction after the delay: an older program would never send it | The change applies by itself, before any recovery that starts later is due |
| A veto by the recovery key | A stolen recovery key could never be removed | None |

A stolen unlimited key can still cancel each recovery and outlast the delay. Only a limited key or a threshold prevents that.

## Measured

Sealed transactions per second of one sponsor, in alternating runs of 8 s. All processes of the `small` profile and the load shared 8 cores,
with `--work 100`, at a load average of about 40. The cores are the limit in both columns. 25,000 per second was not run.

| Offered | `sponsored` | `limited-sponsor` |
|---|---|---|
| 4,000 | 3,985 | 3,971 |
| 8,000 | 7,589, 5,996, 7,344 | 7,676, 6,751, 7,436 |
| 12,000 | 7,645 | 7,270 |

So little work would hide serial runs. `TestLimitedSponsorKeyCausesNoRerunAndStopsAtItsLimit` shows that 1,024 transactions need no rerun.
For plain transactions, `BenchmarkVerifyChunk/work=0` took 27.1, 28.5 and 25.6 µs before, and 27.3, 30.4 and 25.4 after, with equal allocations.
