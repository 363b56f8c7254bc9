# Changing a gateway's source

## Problem

On 900 nodes at 25,000 tx/s, 17 of the 20 slowest heights waited 430 to 630 ms between the seal and the receipts. The three executors of one site lagged
together. A gateway kept its source for three missed heights and at least a second, then chose the next nearest, and its pulls also went to the nearest first.

## Options

| Option | Result |
|---|---|
| Two streams | Reasoned. It doubles the executors' bytes, and both may lag. |
| Change at the first miss, to the nearest other executor | Reasoned from the traces. Three neighbours would be tried in turn. |
| **Change at the first miss, to the nearest signer of that result** (chosen) | The seal record names executors that finished in time. A push from another site still precedes the seal, so distance matters little. |

A new source begins with the heights in progress, which it keeps for that purpose. Otherwise they would all be pulled, and would count as its misses.
The gateway also pulls the missed height from a third executor, so that a second faulty one costs no more.

In the simulator, with round trips of 40 to 50 ms, a source that is silent, lagging, withholding or pushing another result delays the worst height by one
round trip, and causes at most 2 pulls. In the model of network H, the `outage` scenario had a p99 of 955, 969 and 917 ms with seeds 1 to 3, against
1,042, 945 and 1,103 before. That was without the last rule below. **The change was not measured on real machines.** A gateway may keep a distant source for long, which costs about 10 MB/s between sites.

## Overload

A late push is pulled as well, so changes must stop when the gateway's own link is the cause. More than f ejections at once show that, and so does a late pull.
These rules replace the pause of 5 s after f+1 late executors. The test is a link with 1.5 times the rate of the blocks, where the lag must stay within 16 heights.

| Version | Lag at the first failed check, with 6 or 7 seeds |
|---|---|
| Before the change | 17 and 18 in two seeds |
| No lease with over f ejections, or while a pull has waited 500 ms | 17 to 35 in five seeds |
| The same with a bound of 120 ms and one round trip | 17 to 32 in six seeds |
| **Pulls also stop avoiding the ejected sources then** | No failure |

I first blamed the duplicates of the replay, but there were only 12 of 74. Pulls avoided two of four executors, which then looked idle and drew hedges.
A first lease before the tip was known also replayed 32 old heights, so a gateway now waits for the tip.
