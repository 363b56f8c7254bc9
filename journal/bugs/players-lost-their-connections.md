# Players lost their connections

**Found by** a run of 834660c1 on 900 nodes, with a connection for each of 25,000 transactions a second on 18 gateways. A model traced it in [the raw results](../runs/h-834660c1), and on one machine.

**Symptom.** 7,533 players were refused, and 1,622 connections ended with an unexpected EOF. A later run of 13a15b7b had neither, and a p99 of 615 ms against 522 with lasting connections.

## What the results show

The nodes' logs were not kept, so the attribution to single gateways is an inference.

| Evidence | Conclusion |
|---|---|
| The refusals reach exactly 1,389 a second, after waits of 4 to 6 s. The 16 gateways that answered both scrapes refused no request and no connection | One gateway refused, and no handshake queue was involved on the others |
| In the two earlier scenarios, without players, `gateway-13` and `gateway-14` committed up to 5.8 and 21 s after the seal, with commits of 2 s. Gateways were still reading their state from disk, and one follower lost 63% of its time | Two followers were not ready when the schedule began, and one probably stayed over 64 heights behind at times, which it answers with `unavailable` |
| All EOFs are of the last second: 815 in one site and 807 in another, which is the open requests of one gateway each. Two gateways and an executor missed the last scrape | Two gateways exited at the end of the schedule |

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| `remint bench` on a machine that became ready after a scenario read its CPU times twice at once. It divided 0 by 0, could not encode the result, and returned that error at the end of the schedule, which stopped its nodes | An empty interval is 0%. A machine keeps its nodes after any error, and logs a late start | `TestBenchKeepsItsNodesAfterALateStartAndAnError` |
| On SIGTERM, a gateway closed its connections at once, although their transactions were being ordered | It refuses new connections, fails `/servingz`, and keeps running until the open requests are answered, for at most 5 s | `TestAStoppedGatewayAnswersItsOpenRequestsFromTheLoop`, `TestAStoppingGatewayIsNotServing`, `TestDrain*` |
| After a pause, the kernel delivers the connections of that whole time at once. The handshake queue took this for an overload, and closed all above 512 for each core | A backlog may be four times as long for its first 4 s | `TestEachBurstAfterAPauseIsQueuedWithinItsBound` |
| A follower counted its own pause as the silence of its upstreams, and turned to the members just when it had a backlog | Silence is counted in probes | `TestPausedFollowerKeepsItsUpstream` |

The last two did not show in that run. They appeared when a follower with 3 cores and 1,400 players a second was paused. Each number is one run on real processes.

| Fault | Before | After |
|---|---|---|
| Pauses of 0.7 and 2 s | 1,385 of 16,800 lost their connection | None |
| `PAUSE_SECONDS=2 GATEWAY_CORES=3 bench/players.sh REMINT 1400 7s`, alternating with 832d8504 | 1,267 and 1,361 of 9,800 | None, twice |
| Nine pauses of 2 s, on 4 cores | Not run | None of 58,800 |
| Eight pauses of 0.3 s, 0.3 s apart | 1,762 of 12,600, on a busier host | None |
| SIGTERM after about 2,100 players | 1,481 got their receipt | 2,095 |
| A lasting flood of 2,000 a second on one core: served, and the p99 of a pooled client | 15,525, and 470 ms | 15,512, and 477 ms |

**Cost.** In the first 6 s of a lasting flood, the served players wait up to 2.2 s instead of 0.9, and over 6 s on a third of a core. A gateway's stop takes 0.25 s longer, and up to 5 s while the network seals nothing.

**Tried and dropped.** Closing a handshake that has waited 4 s served 3,662 players instead of 4,762 on a third of a core, in one run each. Probably an expired turn
holds its slot in the run queue about as long as a handshake does.

**Rejected, by reasoning.** `http.Server.Shutdown` waits for streams and silent connections, and drops the first request of a new connection. Serving the newest handshakes first would keep the
others open until a timeout, so clients would change their gateway later.

**Not fixed.** A gateway that is far behind still refuses, which is right: clients then use another, and so does a balancer that watches `/servingz`, which [fails sooner](starved-gateway-stayed-in-service.md). The generator's players do neither.
Why those two machines were so slow is unknown. A switch to a staged binary replaces the process without a drain.
In one of 13 pauses of 2 s, one connection ended after its response had begun. The suspect is the fixed timeout of 2 s that net/http has for a connection's first
HTTP/2 frame, which a pause can expire. It did not recur with the log that would have shown it.
