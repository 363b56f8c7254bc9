# Late pushes and slow verifiers

## Problem

On network A, [164 verifiers were demoted where 55 were slow](demotion-feedback.md), and each new slow tenth raised the p99 to 1.8 s. The counters of the
other scenarios of that run show the same loop without any fault: each executor hedged 2,100 checks a second, and ejected 4 verifiers.

Two cheap reproductions were found in [the model](drop-day-model.md) of A. With `executor:withhold:3`, 74 to 98 honest verifiers are demoted. And the slow tenth at 30,000
tx/s has the real run's p99, because the model's verifiers are then as busy as the real ones were at 25,000.

All figures below are from the model, one run for each seed.

## Who is to blame for a late approval

| Option | Verdict |
|---|---|
| The verifier reports that its push was late | Reasoned. A faulty one would always say so. |
| The executor that reminds also pushes | Reasoned. Ten executors remind, so the data would be sent ten times. |
| Executors eject a supplier whose verifiers are late | Reasoned. The late supplier is usually an overloaded backup, and its ejection overloads the next. |
| **Compare a check with the others of its supplier too, and leave time for a pull** | Chosen. It needs no message and trusts nobody. |

With the withholding executors, the demoted fell from 74-98 to 0-5, the checks per transaction from 29.4 to 24.8, and the p99 from 555 to 526 ms.

Three smaller changes came with it. A supplier does not remind its own verifiers, so they pull from another executor. A verifier whose nearest four executors are all late gets any
ready one, where it used to wait for its first choice. And the first ejection is always 4 s. The last has a price: 181 verifiers that delay or withhold approvals return once more,
and the p99 of their first 6 s at full load rose from 1,039 to between 1,700 and 1,900 ms.

[The second reader](release-reading.md) found that faulty verifiers can be most of one supplier's, and so own its median. That median now adds at most the time of a pull.

## A slow verifier or a general backlog

Without idle cores, a verifier that makes progress was excused for a second, and a quarter of the speed is progress. Reports now carry the duration of the latest check. A false claim
only gets the claimant demoted, or treated as before.

| A verifier is slow if | Slow tenth at 30,000 tx/s, p99 of two seeds | Elsewhere |
|---|---|---|
| Never | 1,853, 1,500 | |
| Its check takes 3 times the median, and every verifier without progress is relieved | Not run | Network C at 42,000 tx/s refused, with 94 demoted |
| 4 times the median | Not run | The Byzantine mix hedged 35,000 checks a second instead of 2,600. A backlog makes checks overlap, which doubles them. |
| 4 times the median, divided among overlapping checks | 966, 919 | On real machines of two speeds, [the slower half counted as slow](hedge-bounds.md) |
| **3 times the duration of two thirds of the verifiers** | 1,166; with machines of two speeds 1,449, 1,233 | Chosen |
| It would be 200% busy at the median's rate of checks | With machines of two speeds 1,639, 1,586 | Worse in all 11 runs. It was not committed. |

I expected the last rule to win, because it does not depend on how many verifiers share a machine. The median's rate is probably too noisy, but that was not traced.

A relief of a 24th or a 12th instead of a 48th changed neither the outage nor the capacity by more than the seeds differ.
