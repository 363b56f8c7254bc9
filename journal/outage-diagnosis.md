# Diagnosing an outage

## Problem

With too many nodes of any one role killed, the survivors logged nothing for 20 s, and in three of the four cases every `/readyz` stayed 200.
A collector outage does not even stop a height, because empty blocks are still sealed.

## Options

| Option | Cost in a healthy network of 900 nodes | Verdict |
|---|---|---|
| Heartbeats from every member to every consensus node | 11,500 messages/s at one per 5 s, and connections that collectors do not otherwise need (reasoned) | Too costly |
| The state of existing connections | None (reasoned) | A consensus node has none to most collectors, and a restarted gateway has none to verifiers |
| Each node probes all others once it sees a stall | None, but 810,000 handshakes per round in a stall (reasoned) | Verifiers follow no chain, so they cannot see a stall |
| Consensus nodes push their finding | None (reasoned) | Silent when all consensus nodes are dead, so it needs a second mechanism |
| **Consensus nodes probe on a stall, and the others poll them** | 22 queries/s under load and 184 when idle (counted in `TestHealthyNetworkSendsFewQueries`) | Chosen |

A query took 0.98, 1.08 and 1.19 ms of CPU time for both sides, in three runs of 500 on loopback. That is 0.02 cores under load and 0.2 when idle, for the whole network.
With 400 verifiers missing the same simulation counted 7,716 queries/s, or 1% of a core per node on average. The monitor runs off the event loop, which it enters once per
check, so no role's hot path has changed.

## Decisions

- **The stage comes from the sealer, and only the names from probes.** A count of live nodes would miss executors that answer but are catching up.
- **More than f consensus nodes must agree.** Otherwise one faulty node could page every operator and make a role unready. Reports hold only indexes, and each
  node takes the text from its own committee.
- **Only the awaited role becomes unready.** I15 is about stopping the next node of a role. A gateway that still has current seals should stay in its load balancer.
- **The genesis hash covers operators and contacts.** Otherwise a copy of the file with the right hash could direct callers to another party. The cost is a third registration
  version and an addition to the SDK's hash. A genesis without them keeps its hash.
- **A fifth case exists.** With 2 of 4 executors stopped, sealing continues with f+1, but no batch gets its f+2 holders. With both paused, a gateway reported it after 23 s.

## Wrong guess

A real-process test of restarts was meant to cover the verifiers' `unexpected node key` warning, but passed without the fix: workers dial verifiers only above 200 MB/s.
A test of the transport covers it instead.

## Cost during a stall

The simulated reference network of 900 nodes sends 7,700 queries per second in total while it is stalled at verification. A query
takes about 1.1 ms of CPU time on an AMD EPYC core, for both sides together.
