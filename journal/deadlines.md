# Deadlines at the verifier

Figures are from [the calibrated model](drop-day-model.md#calibration-on-network-a) of network A at 25,000 tx/s, unless they say real. Each is one
seed of 8 to 12 s. Slow machines change every 4 s, five times as often as in the target. Ordering, chunking and admission changed during this
work, so two rows are a clean comparison only where the text says so.

## Problem

[The first scheduler](scheduling.md) missed three targets on real machines: slow machines at a p99 of 1,027 ms, an outage at 2.79 s, and
Byzantine nodes with 25% refused. An aggregator could not tell a busy verifier from a failed one. It waited 400 ms, then replaced with a wide
margin, and the replaced verifiers still did their work.

## Roofline

By calculation, 880 cores less steal give about 770, and one check per transaction takes 18.3.

| Scenario | Least checks | Affordable, if evenly spread | Cost of the first absent verifier of a chunk |
|---|---|---|---|
| Healthy | 20 | 42 | 3 |
| A slow tenth | About 25 | 38 | 2 |
| A quarter silent, before the demotion | 39 | 32 | 1 or 2 |
| A quarter demoted | 26 | 32 | 4 |
| A third demoted | 30 | 35 on the machines with four honest verifiers | About 5 |

A machine that is 1.3 times slower than the mean is overloaded in the last two rows. Relieving it costs 4 or 5 checks for each one moved, and these
fall on all machines. So relief helps only while less than about a fifth of the verifiers need it, and a backlog drains at a tenth of real time.

## Options

| Option | Result |
|---|---|
| Executors see who answers | Reasoned only. A faulty verifier can answer them and not the aggregators. |
| Demote slow verifiers | Reasoned only. It saves about 2 checks, but a demoted verifier cannot measure its recovery. |
| A verifier announces its expected time, and aggregators cancel it | Reasoned only. It restores the acknowledgements and releases of the released design. |
| **A verifier declines what it would answer late** | Chosen. Silence then means failure, and a declined chunk costs its verifier nothing. |
| Stages without the risk reserved for stored seals | Calculated: 19, 25 and 29 checks instead of 20, 26 and 30. One outage run at 29 security bits, which saves as much, drained sooner but had no lower peak. Not built. |

## What failed on the way

| Version | Scenario | p99 (ms) | What the trace showed |
|---|---|---|---|
| Only declines, and no slow verifiers in the plan | Slow | 1,481 | A change of the slow set was free, but every block needed two rounds, 230 to 270 ms. |
| The same, restoring a spare verifier after each decline | Slow | Refusals | The extra checks caused more declines. |
| Slow verifiers uncounted; a limit on the share of declines | Slow | Refusals, 3,245 | After a stall of ordering, one block's declines added 1,805 checks to 1,016. |
| A limit on the added checks, and no spare verifiers in a burst | Slow | 735, 830 | Kept |
| That limit at 16 checks after a quarter's demotion | Outage | 4,432 | The slowest machine could not shed its excess, and its queue grew without end. |
| That limit at a sixth of the checks | Outage | 1,569, 2,086, 2,626 | Each verifier modelled the median queue itself, and two thirds of a burst were declined. |
| The time limit from the plan, which predicts the backlog | Outage | 1,920 admitted | Declines came at the deadline, and the replacement after it. |
| The same seed, declining with a margin of half the expected wait | Outage | 1,589 | Kept. A margin of the whole wait gave 1,706. |
| A smaller limit on added checks while the median verifier has a backlog | Outage, two hard seeds | 3,576 and 2,279, against 3,511 and 1,896 | Worse. More chunks were required of the slowest machines. |
| Priority for verifiers that would certainly be late | The same two, and an easy one | 3,447, 2,774, 1,359 against 3,531, 3,082, 1,383 | Neighbouring heights took 1.0 and 2.6 s. |
| Pushed chunks in order of height, without that priority | The same three | 3,030, 1,965, 1,316 | Each requester had given its chunk a turn of its own, so required chunks overtook older ones. |
| **In order of height, with the priority** | The same three | 2,294, 1,954, 1,378 | Kept |

The guess was that declines could replace the reports of slowness altogether. They cannot, because a slow machine's verifiers accept together and
then all finish late. Six settings of the tolerance near capacity gave admitted p99s between 1,602 and 1,785 ms, so it is not sensitive.

## Other changes

- **An executor that stops after its promise.** A second message follows the pushes, and backups push when it is late. With one executor, consensus or
  verifier machine paused for 250 ms in each second, the p99 was 517 ms against 506 without pauses. The old code was not run in this scenario.
- **Time to an outage's demotion.** A verifier is named 250 ms after its last report once a seventh have been silent for 350, and consensus nodes
  report on that message instead of on their next tick. The first demoted block came after 423 ms instead of 740.
- **Recurring onsets.** In the real Byzantine run the minimum demotion of 16 s ended under load. Such verifiers now return one by one, and a new
  demotion stops that for a minute. The price is that 181 honest verifiers which were demoted this way need over 3 minutes to return.
- **Withholding executors.** They promise early, so they became the backups of late honest ones, and verifiers blamed their own suppliers: 60 to 80
  changes and 2,400 pulls a second. A supplier now earns credit, and an executor that its own verifiers have left is the last backup. Credit alone
  changed little. With both there were no changes and 1,200 pulls.
- **Overtaking.** A shared budget of 64 let one faulty consensus node take it all. Each sender now has 2 turns, and the aggregators rotate by height.

## Capacity on one machine

Real, three alternating runs on 32 cores, at 6,000 tx/s offered with `--work 1000`:

| | 198a0f1 | 0475b14 |
|---|---|---|
| `small` with its verifiers on 4 cores (`bench/overload.sh`): sealed per second | 3,532, 5,388, 5,822 | 6,032, 6,038, 6,062 |
| `medium`: sealed per second of load | 2,126, 3,039, 3,482 | 3,031, 3,025, 3,083 |
| `medium`: executed per second in the last 6 s | 2,085, 4,059, 3,565 | 3,232, 3,070, 2,952 |
| `medium`: checks per executed transaction | 20.1, 18.8, 20.6 | 18.1, 16.9, 17.9 |
| `medium`: cores of all nodes | 21, 30, 30 | 28, 26, 26 |

The host was contended in the first run of 198a0f1. The small network now seals all that was offered. On `medium` the new code makes fewer checks
but leaves cores idle, and its chunks hold 85 transactions instead of 102. [one-machine-capacity.md](one-machine-capacity.md) examines the idle cores.

## Results

One real run of network A used 326099f (`runs/a-326099f`), which has the table's rows up to the limit of a sixth.

| Scenario (real) | de1cd74 | 326099f |
|---|---|---|
| Step, p50 / p99 (ms) | 466 / 685 over 300 s | 444 / 583 over 40 s |
| Slow | 636 / 1,027 over 60 s | 596 / 954 over 23 s |
| Outage, worst 10 s | 2,785 | 2,675 |
| Outage, median after the onset | About 850 | **About 1,500** |

The model had predicted about 730 ms for slow machines. The traces of 235 heights show two causes that it lacks:

- A slow machine sent the last approval at a third of the heights. Its chunks took 66 to 90 ms while its verifiers were partly listed as slow, which is
  about the threshold, so they kept returning. A listed verifier now samples whenever it is idle, and must be faster to return.
- For two heights no executor of one site promised. The backups' pushes to it took up to 440 ms, probably from TCP's slow start on unused wide-area
  connections. Aggregators added 600 checks to each height, and the backlog lasted 1.5 s. Many overdue verifiers now get a second timeout unless
  there is idle capacity.

Both fixes are only reasoned and unit-tested. The outage's steady wait was a regression, which the table's later rows answer. None of these has run
on real machines. The model of 0d9eefd gives:

| Scenario (model) | p99 (ms) |
|---|---|
| Healthy | 478 |
| Slow | 658, 682, 951. A fourth seed had 1,895 on an earlier commit, from a slow collector machine. |
| Outage, worst 10 s | 1,378, 1,954, 2,294, without refusals |
| Byzantine | 2,762 admitted, and 3% refused in 12 s |

Three further slow runs near e6ae589 gave 655, 1,092 and 1,282 ms. In the second, ordering stalled for 280 ms just as the slow set changed. In the
third, a transaction waited 313 ms on average for its batch. Assuming contention for as long as a backlog is predicted did not change the second.
An outage that began 2 s after the step, and ended 4 s later, had 3% refused.

**The outage and the Byzantine mix still miss their targets.** In the latter, 181 verifiers stay demoted, but blocks reach verifiers after 580 ms
instead of 165. Executors fetch a withheld batch only after its finalization, and the resulting bursts meet verifiers without spare capacity.

## Known limits

[A later entry](byzantine-mix.md) addresses the withheld batches, false slowness and short time limits.

- Without spare capacity, faulty verifiers can report long queues and so raise the tolerance to 1 s. They may then answer that late without being demoted.
- **False slowness costs more than before.** With 181 `report-busy` verifiers the old scheduler had a p99 of 820 ms. If they also decline every chunk
  at once, it is now 1,157. The committed behaviour does the work and then declines, which also takes cores from the honest verifiers of its
  machine, and 24% are refused. Accepting no decline while a quarter are slow or decline did not change that.
- A faulty supplier can send a short time limit, which makes its verifiers decline. That costs the bounded replacements, and does not change their supplier.
- The first onset of verifiers that report and do not answer still needs 22 aggregators to see it. The Byzantine runs have it in their warm-up.
