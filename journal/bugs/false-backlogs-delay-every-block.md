# Verifiers with a false backlog delayed every block

**Found by** a model tester, in the [weights](../weights.md) before their release. No result was wrong.

**Symptoms.** f verifiers claimed a backlog and approved that late. They were never ejected, even on a nearly idle network.
A claim of a minute that was withdrawn after 100 ms, and repeated every 400 ms, bought a delay of 3.5 s.

**Cause.** A claim delayed a miss whenever cores were not idle, and the late checks themselves ended the idle cores. Commit d3b75baa had a rule for that,
which was deleted with its test. Also, a check kept the highest claim, while the weight followed only the latest.

**Fix.** A claim counts only if the typical verifier would be over 80% busy without the late ones, or if its checks are long.
A backlog falls at most twice as fast as time passes, so a claim costs weight for as long as it delays misses.

These are single runs of the model's small network, with 49 faulty verifiers of 150. The cells are p50 / p99 in ms. In d3b75baa the verifiers only delay, since it has no such claim.

| Delay and claim | tx/s | d3b75baa | Weights | Fixed |
|---|---|---|---|---|
| Silence | 4,000 | | 342 / 383 | |
| 700 ms | 4,000 | 349 / 668 | 1,038 / 1,105 | 348 / 780, with the first rule |
| 1.5 s | 500 | 328 / 805 | 346 / 1,823 | 321 / 736, with the first rule |
| 3.5 s, withdrawn | 9,000 | 986 / 2,024 | 3,354 / 4,396, with the first rule | 445 / 628 |
| Silence | 9,000 | | | 424 / 508, with the first rule |
| 800 ms | 9,000 | 1,197 / 1,978 | | 1,143 / 1,315, with the first rule |
| 1.8 s, with a withdrawn claim of 1.6 s | 9,000 | | | 1,412 / 2,404 |

**Tests.** `TestFalseBacklogsDoNotDelayTheMedian`, `TestBacklogDelaysAMissOnlyIfEjectionsWouldOverloadTheOthers` and `TestWithdrawnBacklogStillLowersTheWeight`.

**Cost.** With a slow tenth of honest machines, the p99 of five seeds went from 597, 572, 581, 576 and 811 to 601, 576, 605, 625 and 850. On network A it went from 1,014 to 869, and the p50 from 520 to 563.
With two speeds at 33,000 tx/s, the wait went from 669 / 863 to 597 / 754. The cost with real processes is not measured.

**Near the capacity, they still raised the median** with most seeds. A model developer traced three causes:

- An approval ended the probation even if it came 800 ms late, and a further miss during the ejection did not renew it. Chunks then counted on the liar again.
- Executors leave a few failed verifiers without a demotion, so that the slowest machine can rest. Each chose others, by its own times of ejection, so all f stayed demoted.
- Liars that returned with weight 1 took those few demotions.

**Second fix.** An approval that is as late as a miss ends no probation, and a miss renews it. The index decides who is displaced, and verifiers on probation count as failed there.

| p50 / p99 (ms) at 9,000 tx/s, seed | `silent` | `report-backlog`, before | After | `report-idle`, before | After |
|---|---|---|---|---|---|
| 2 | 503 / 604 | 551 / 978 | 541 / 731 | 580 / 1,079 | 554 / 686 |
| 3 | 502 / 606 | 531 / 676 | 518 / 688 | 513 / 1,115 | 499 / 638 |
| 4 | 617 / 788 | 841 / 1,157 | 619 / 714 | 876 / 1,187 | 629 / 781 |
| 5 | 521 / 631 | 631 / 1,040 | 566 / 1,057 | 699 / 826 | 606 / 706 |

With seeds 21 to 40, the median was 0.93 to 1.11 times that with silent verifiers. `late` verifiers cost slightly more: the mean of five seeds' medians rose from 445 to 469 ms.
It was 505 ms in four seeds if any late approval kept the probation. All of this is the model.

**Tests.** `TestProbationLastsUntilAnApprovalInTime`, `TestMissDuringAnEjectionRestartsTheProbation`, `TestExecutorsDisplaceTheSameEjectedOrReturningVerifiers` and `TestFalseReportsDelayTheMedianLittleMoreThanSilence`.
The last one at first replaced the expected failure `TestFalseReportsDoNotDelayTheMedianWithAnySeed`, whose limit of 550 ms silent verifiers exceed with seed 4. A model tester showed that this
was a weaker test: seven of the eight cases still exceeded 550 ms. The expected failure and its known issue are therefore back.

**What remains.** A liar that is not on probation yet delays its blocks until its miss, so the p99 of a run is up to 1.9 times that with silent verifiers.
