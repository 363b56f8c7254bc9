# What each mechanism gains by itself

All figures are from [the model](drop-day-model.md) of network R (96 verifiers, about 3,200 tx/s), and none from real processes. The code is that before
the fixes of [the second reading](scheduler-reading.md). A temporary patch turned off one mechanism at a time.

| Scenario | Flags |
|---|---|
| Healthy | `-rate 2400 -duration 6s` |
| Outage | `-scenario outage -rate 1600 -duration 9s -period 4s` |
| Slow | `-scenario slow -rate 1800 -duration 10s -period 5s` |
| Byzantine | `-rate 1300 -duration 8s -warmup 1s -byzantine collector:drop:4,collector:withhold:4,consensus:delay:5,executor:withhold:3,verifier:report-idle:16,verifier:intermittent:15` |
| Overload | `-rate 9000 -duration 8s` |

A cell has the medians of p50 and p99 over seeds 1 to 3, and the worst p99, in ms. ∞ means that over 1% were refused or unanswered. Overload has the median sealed rate after 2 s
and the median admitted p99. **Any change moves the random pauses**, so a p99 varies by about 150 ms, and the sealed rate by 15%, without a cause. The p50 is steadier.

## Scheduling

| Turned off | Healthy | Outage | Slow | Byzantine | Overload | Pays in |
|---|---|---|---|---|---|---|
| **Nothing** | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,819 / 1,823 |  |
| The hedge before a miss | 399 / 558 (606) | 402 / 1,883 (2,635) | 398 / 705 (769) | 1,273 / ∞ (∞) | 3,361 / 1,875 | Outage, Byzantine |
| Detection of silence | 403 / 522 (523) | 469 / 1,906 (2,140) | 396 / 746 (750) | 664 / 1,466 (1,526) | 3,111 / 1,778 | Outage |
| Demotion | 414 / 541 (557) | 480 / 910 (927) | 399 / 636 (680) | 758 / 1,474 (2,128) | 3,156 / 1,736 | p50 of outage, Byzantine |
| Ejection | 402 / 496 (519) | 402 / 904 (925) | 407 / 933 (1,130) | 1,082 / 1,657 (1,699) | 3,497 / 1,862 | Slow, Byzantine |
| More time for verifiers with progress | 401 / 516 (520) | 412 / 859 (2,016) | 398 / 746 (750) | 808 / 1,461 (∞) | 2,261 / 2,154 | Overload, worst runs |
| Requests for late checks | 403 / 530 (715) | 413 / 944 (1,255) | 394 / 745 (788) | 1,418 / ∞ (∞) | 2,655 / 2,009 | Byzantine |
| The score of missing pushes | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 887 / 1,796 (2,119) | 2,819 / 1,823 | Byzantine |
| Nearest suppliers | 431 / 520 (538) | 426 / 971 (1,018) | 428 / 662 (721) | 708 / 1,398 (1,827) | 3,232 / 1,691 | Every p50 |
| Offers of suppliers | 407 / 516 (534) | 420 / 933 (1,068) | 402 / 738 (740) | 541 / 1,315 (1,992) | 3,382 / 1,658 | Outage; costs in Byzantine |
| A first ejection of 16 s | 406 / 520 (525) | 410 / 859 (957) | 393 / 588 (696) | 720 / 1,574 (1,985) | 2,931 / 1,823 | Byzantine p50; may cost in slow |
| Spare verifiers | 387 / 489 (532) | 392 / 884 (1,021) | 395 / 664 (741) | 720 / 1,498 (1,585) | 2,750 / 1,822 | Byzantine p50; costs when healthy |
| Replacing all late verifiers while cores are idle | 402 / 489 (513) | 401 / 940 (1,019) | 397 / 710 (765) | 727 / 1,452 (1,563) | 3,484 / 1,678 | Byzantine p50 |
| Network paths in deadlines | 402 / 488 (505) | 411 / 894 (946) | 401 / 618 (699) | 744 / 1,521 (1,652) | 3,054 / 1,841 | Byzantine p50 |
| Frequent heartbeats | 400 / 475 (476) | 403 / 942 (1,069) | 395 / 664 (720) | 731 / 1,519 (1,975) | 3,811 / 1,696 | Byzantine p50 |
| Relief of the latest 2% | 405 / 522 (556) | 397 / 880 (881) | 393 / 580 (699) | 686 / 1,460 (∞) | 3,378 / 1,752 | Not shown |
| A second check behind a backlog | 401 / 516 (520) | 409 / 859 (956) | 398 / 746 (750) | 630 / 1,553 (1,565) | 3,108 / 1,770 | Not shown |

The last seven rows are candidates for deletion: most changes raise the Byzantine p50 by as much. They were kept, because a block of R has about 2 chunks and one of A up to 21.
[On A](executor-aggregation.md), relief and frequent heartbeats each shortened an outage.

## Peer selection

| Turned off | Healthy | Outage | Slow | Byzantine | Overload | Pays in |
|---|---|---|---|---|---|---|
| **Nothing** | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,819 / 1,823 |  |
| Assemblers | 466 / 584 (593) | 502 / 1,025 (1,037) | 460 / 615 (663) | 815 / 1,692 (2,065) | 3,365 / 1,958 | Every p50 |
| Retry of an overtaken batch | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 651 / ∞ (∞) | 2,819 / 1,823 | Byzantine |
| The hedge to a second author | 401 / 508 (565) | 403 / 961 (967) | 401 / 735 (820) | 694 / 1,488 (1,562) | 3,149 / 1,801 | `TestSilentAuthorsCostOneTimeout` |
| No request to a late author | 401 / 531 (578) | 408 / 896 (943) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,819 / 1,823 | The same |
| Skipping authors slower than the average | 403 / 490 (520) | 404 / 873 (874) | 393 / 617 (692) | 752 / 1,155 (1,300) | 3,462 / 1,668 | `TestSlowAuthorsAreAvoided` |
| The window after a refusal | 403 / 516 (526) | 402 / 901 (957) | 398 / 664 (750) | 627 / 1,658 (2,277) | 2,819 / 1,823 | `TestRefusalsDoNotMultiplyTraffic` |
| Ranking of assemblers | 400 / 506 (588) | 402 / 815 (849) | 399 / 606 (822) | 755 / 1,532 (1,534) | 3,222 / 1,809 | `TestAuthorReplacesAFailedAssembler` |

Where a test is named, the model shows no gain, but that test of the package fails without the mechanism. These mechanisms were kept for the faults of those tests.

## Admission

| Turned off | Healthy | Outage | Slow | Byzantine | Overload | Pays in |
|---|---|---|---|---|---|---|
| **Nothing** | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,819 / 1,823 |  |
| The limit | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,966 / ∞ | Overload |
| The assumed rate | 406 / 513 (620) | 411 / 860 (960) | 396 / 746 (944) | 644 / 1,386 (1,578) | 3,318 / 1,903 | First refusal: 1.05 s, not 1.65 |
| Stall time in the target | 401 / 516 (520) | 401 / 859 (962) | 398 / 746 (750) | 703 / 1,578 (1,628) | 3,274 / 1,805 | `TestBacklogOfOutageDrainsWithoutRefusal` and five more |
| Newest first | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 3,224 / 2,043 | `TestOverloadSealsCapacityWithBoundedWait` |
| Pacing | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,991 / 2,006 | The same |
| Adopting a higher latency | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 2,819 / 1,823 | `TestOverloadEndsAfterLatencyHasRisenAboveTarget` |
| 20 ms of the network's seals in the limit | 401 / 516 (520) | 412 / 859 (957) | 398 / 746 (750) | 644 / 1,562 (1,578) | 3,175 / 1,858 | Nothing: **deleted** |

## Tuned constants

These were counted by hand, with inline multiples, and without memory caps, majorities and unit conversions. Another reader might differ by a tenth.

| | ccfd265 | Now |
|---|---|---|
| Package `scheduling` | 37 | 5 |
| Aggregation, demotion and supply | 54 | 20 |
| Verifier | 19 | 14 |
| Admission, with the executors' load reports | 38 | 19 |
| Total | 148 | 58 |

The aim of 20 is missed. Deleting the seven candidates would remove only about five.
