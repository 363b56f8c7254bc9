# The capacity of 900 nodes

## Question

[Longer chunks](longer-chunks.md), [forwarded reports](forwarded-reports.md), [vote combiners](vote-combiners.md) and the bound on spare checks all need hundreds of verifiers or 64 consensus nodes on separate machines
to take effect. On network H:

- What are the waits at 3,000 and 25,000 tx/s, and T10's costs?
- At which rate does the p99 pass 1 s, what bounds it, and how should the cores be divided?

## The first run

Commit 4ab15fd0 ran **once** at each rate, for 10 to 20 s, on one ledger and with tracing on. Nothing was refused, and the six history checks passed. The audit was not awaited.
Its verifiers [did not yet sync their answers](forwarded-reports.md#the-pairing-and-the-sync), so these figures only guided the work. [runs/h-4ab15fd0](runs/h-4ab15fd0) has the raw results.

| Rate (tx/s) | p50 / p99 (ms) | Checks | A check: µs, bytes | Transactions of a chunk | Idle: verifiers, workers, executors | Verifiers' stolen time: mean, worst |
|---|---|---|---|---|---|---|
| 3,000 | 386 / 518 | 25.1 | 402, 973 | 79 | 77%, 90%, 65% | 12%, 63% |
| 25,000 | 442 / 583 | 23.6 | 204, 939 | 77 | 42%, 57%, 45% | 15%, 70% |
| 40,000 | 623 / 855 | 25.1 | 173, 773 | 141 | 24%, 42%, 37% | 14%, 69% |
| 48,000 | 822 / 1,041 | 23.3 | 168, 827 | 170 | 19%, 32%, 33% | 14%, 58% |
| 56,000 | 778 / 1,227 | 21.6 | 163, 880 | 179 | 20%, 25%, 28% | 10%, 60% |

The members sent 192,000 messages a second at 25,000 tx/s. The `packs` workload at that rate, a third each of purchases, openings and deliveries, had a p99 of 714 ms, and 1,389 ms to the contents.

Stragglers now decide the wait. At 25,000 tx/s, 90% of a height's checks were answered 49 ms after the draw, and the height passed after 155. At 56,000, the median check ran 44 ms and the height passed
after 444. Three executors then lagged by half a second. The machines of gateways, collectors and consensus nodes were still half idle.

## Second question

- Does [relaying each large result](relay.md) help or harm when the workers also run the contract? The model says that it harms.
- What is the capacity with 7 collector, 12 consensus and 45 verifier machines?

Commit bd126a19 ran on a new cluster with that division, **once** with the relay and then once without. Neither ledger was checked or audited. [runs/h-bd126a19](runs/h-bd126a19) has the raw results.

| Offered (tx/s) | With the relay: sealed, p50 / p99 (ms) | Without | Executors' stolen time: with, without |
|---|---|---|---|
| 40,000 | All, 983 / 1,993 | 34,254 | 11%, 23% |
| 52,000 | 45,331 | 31,865 | 11%, 23% |
| 60,000 | 44,973 | 38,850 | 10%, 19% |

**The run answered neither question,** because I changed the machines, the commit and the division at once, and ran no baseline. These machines were slower: a worker took 118 µs for a run, with relaying, against 104 in the first run,
and an executor's sync of a batch took 12 ms against 4. The workers saturated at 45,000 tx/s, and executors then ran the contract themselves and lagged by up to 1.2 s. So further verifier machines bought nothing,
and the seven collector machines lost 24 to 36% of their time. The relay stays, because it was not worse.

## Third question

What are T1, T5 and T10 beside d3b75baa, on the same machines with H's own division? Does a longer window of jobs keep the workers busy?
