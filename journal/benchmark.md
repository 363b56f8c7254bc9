# One command for a scenario

## Problem

The full-size runs were typed by hand. Their timelines and audits were lost twice, two runs sent nothing because the start
time had passed, and no run had slow machines, so nobody saw that a tenth of slow verifiers sets the tail.

## Options (reasoned)

| Option | Why not |
|---|---|
| A coordinator that runs commands over SSH | It needs credentials and a shell on every machine, and a fault reaches 180 machines seconds apart |
| A fault endpoint on each node | Production binaries would carry a way to stop them |
| Every machine runs the same command and derives its part from a common start time | Chosen. It needs clocks within tens of milliseconds, which open-loop shards need already |

For a slow machine:

| Option | Why not |
|---|---|
| A cgroup quota of a quarter of the cores | It limits the sum, but one thread still runs at full speed. A consensus machine at 40% load would hardly notice |
| Competing busy loops | The scheduler favours threads that sleep, so the result depends on the role |
| A slower work loop | It would touch the contract, and nothing else would slow down |
| SIGSTOP and SIGCONT every 8 ms | Chosen. It needs no privilege and also works on one machine. It is harsher than a slow processor, since even a trivial message waits up to 6 ms, and milder in that the kernel's network work is not slowed |

An outage pauses the processes instead of cutting the network, so peers see no reset and no loss until the buffers fill.
That is the harder case for failure detection. It does not test fsync, which the crash tests do.
