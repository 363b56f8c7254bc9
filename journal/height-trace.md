# Explaining late heights

## Problem

On 900 nodes a typical second had a p99 of 546 ms and the whole run 685 ms, because of ten stalls. The stage histograms could not
say which stage or node caused them: their buckets are 30% wide, and they do not link the stages of one height.

## Options

| Option | Status |
|---|---|
| Each node writes timed events to a compressed file, and one command joins them by height | Built and chosen (8350aaf) |
| Debug logs | Reasoned. They cost a write per line on the event loop, and about 100 bytes instead of 5 |
| OpenTelemetry spans | Reasoned. The height already identifies the work, so no context has to travel, and a collector would be one more service |
| Finer histograms | Reasoned. They still cannot follow one height |

Events pass through the node's logger, so the simulator records the same ones in virtual time. A consensus node wrote 11 kB for 240
heights (measured).

## Finding the cause

Naming a height's longest stage would blame the seal of every height that waits behind an earlier one. The report instead follows the
latest input of each stage backwards, also into earlier heights, and names the step that most exceeds its median. One delay then
accounts for all the heights behind it.

A probe that sleeps for 10 ms records each pause of the process. It cannot tell a stopped machine from a lack of cores or a garbage
collection, but the pauses of the other nodes on that machine can.

The first traces of the model showed the race in [slow-leaders.md](slow-leaders.md#judging-a-leader-once), and that draw shares queued
behind votes.

## Clocks

I assumed that the machines' clocks agree. In the first real trace they differed by up to 34 ms, and proposals seemed to take 59 ms at p90 instead of 49.
The report now aligns the nodes of a role on an event that they record together. It uses each node's tenth percentile, so that occasional delays remain visible.
