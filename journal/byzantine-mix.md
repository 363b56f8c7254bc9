# f Byzantine nodes in every role

All figures are from [the model](drop-day-model.md) of network A at 25,000 tx/s. Nothing here has run on real machines. Unless stated, a figure is
one seed of 4 to 14 s, after 10 s of light load with the faults. The *mix* is 47 flooding and 46 withholding collectors, 11 equivocating and 10 withholding
consensus nodes, 3 withholding executors, and 91 `report-idle` and 90 `intermittent` verifiers.

## The mix

With 181 verifiers demoted, the others have almost no spare capacity, so each pause before them adds to a backlog that drains very slowly.
The traces showed these causes in turn:

| Change | Seed | p99 before and after (ms) | What the trace had shown |
|---|---|---|---|
| Ask all executors for a batch that a voted block names | 1 | 3,405, 2,476 | The fetch began at the finalization. Ordering also changed between these two runs. |
| Speculate on that batch, and prefetch after a failed view | 1 | 2,476, 2,320 | Executors took 35 to 50 ms per block of 55. The mean time to the push fell from 395 to 304 ms. |
| The longest penalty for a leader that splits the votes | 1 | 2,320, 1,726 | All 11 returned after 14 s. A leader that only times out still returns that soon. |
| Trailing executors keep their verifiers while another is rejected | 2 | 2,262, 1,605 | Three faulty signatures and one honest one allow the draw. That executor supplied everyone and became the next late one. |

Executors could also exchange inventories, which names a batch about 40 ms sooner. That was only reasoned about: it costs messages without any fault.
A voted block may be forged, so its batches are stored and charged only after a finalization, and each source has its own limit.

**The target of 1.5 s is still missed.** Three runs of 30 s on 1b87d0f had no refusal, and p99s of 2,082, 2,238 and 1,887 ms. A second's p99 is mostly
700 to 900 ms until height 250, when the flooders' deferred batches become orderable and double a dozen blocks. Two runs then settled near 1,350 ms, and one
near 1,950 after a further gap of 650 ms between blocks. Pacing only such batches was rejected by reasoning, because an author can as well spend its credit at once.

## Verifiers that decline

A decline counted as an answer, so 181 `report-busy` verifiers were never demoted, and 24% were refused. Aggregators now score declines. They are demoted
during the light load, and the p99 is 670 and 721 ms without refusals, against 851 for silent ones on an earlier commit.

Demoting by the reported speed was only reasoned about. A verifier can report anything and still decline, and an honest one could not show its recovery.

**An onset under full load still costs more than silence:**

| Rule | Demoted, of 181 |
|---|---|
| Only results with a prompt median count | Not run. The attack itself delays the median. |
| Three declines in a row at any load | 48 after 12 s |
| One suffices after two results in which a sixth decline | 117 after 6 s. Most of the rest had been listed as slow. |
| Declines of those listed as slow count too | 149 after 5 s, and 151 after 12 |
| Instead, their next decline suffices | 178 after 13 s, but 52 after 17 s on a later commit |
| **The same, until a fifth are demoted instead of 24** | 181 and 180 after 10 s, and 100 after 14 s, on three seeds |

Gateways refuse load until nearly all are demoted. Each aggregator sees a verifier only every few seconds, and 22 must agree.

Three suppliers that sent the shortest time limit caused 149 declines a second with 100 verifiers silent. With a limit of at least 1.5 times the verifier's
usual time more, on a later commit, it was 0.2. Three further verifiers were demoted in both runs, so the guess that the declines caused that was wrong.

## False challenges

The onset of 181 false challengers stalls ordering for almost 4 s, once. The guess was the chunk data, which aggregators forwarded for every challenger.
Forwarding it once, and replacing nobody on suspicion while f are demoted, took seed 1 from a p99 of 4,430 to 710 ms. But the stall remained, and seed 2 went from
1,046 ms to 6 s of refusals, with other changes in between. The cause is one broadcast for each vote: 45,000 messages per consensus machine, by calculation.
With new votes sent at most every 100 ms, the longest finalization fell from about 4,200 ms to at most 475. Three seeds had p99s of 684, 606 and 688 ms, and no refusal.

## Other scenarios

Alone at 181, `approve-all` has a p99 of 709 ms, `approve-wrong` 439, `intermittent` 894 and `report-idle` 951. These are from intermediate commits.

| p99 (ms) on the same seeds | Without these changes | With all but those for trailing executors and the fifth |
|---|---|---|
| Healthy | 575 | 440 |
| Slow machines | 650, 783, 704 | 751, 671, 703 |
| Outage, worst 10 s | 1,983, 1,231, 2,811 | 1,832, 1,231, 2,266 |
| Outage 2 s after the step | 2,695 | 2,790 |

None had refusals. One different message changes all later random pauses, so these differences show no gain.
