# Upgrades without a coordinated restart

## Problem

Nodes of different peer protocols refuse each other, so each of the last two releases needed all operators to restart at one time
([upgrade.md](upgrade.md)). Nothing checked that nodes had new rules before those were activated.

## Options (reasoned; the last was built)

| Option | Assessment |
|---|---|
| A binary speaks two protocols | Every changed message keeps its old path for a release, and mixed networks multiply the tests |
| A supervisor process swaps binaries when the node exits | Another program to install, which `devnet`, containers and systemd would each need |
| The node executes a staged binary at the epoch boundary | The pipeline is empty there, and the process ID and the service file stay the same |

## Details that were not obvious

- **The transition is synced before the rename.** In the other order, a power loss leaves some nodes with the new protocol in the old
  epoch. Neither side may then have the quorum that could assemble the transition again.
- **A node without the binary saves nothing.** It can then still start, and says why it has no role.
- **The old binary checks the change.** It used to reject later rules while parsing, so it could not have approved them. Only entering them fails now.
- **A late node cannot connect.** An epoch in the refused ALPN name would be unproven, and one peer could then make a node switch. The
  query returns the transition, which the old binary verifies.
- **Workers never dial,** and store no epochs. The executor, which they trust anyway, tells them every 2 s. At first it did so
  only after a refused dial, and new rules were to arrive with the worker's epoch update. `TestUpgradeOfOnlyTheRules` showed that the update is never
  sent, because the worker cannot decode the probe that precedes it.
- **All gateways restart at once.** The Go client ends a submission after temporary refusals by two gateways, and a starting gateway
  refuses. So the socket is inherited, and nothing is accepted until the gateway is ready.
- **Readiness needs n-f of each role.** Any higher bound would let f faulty members block every upgrade.
- **No orderly stop.** It would wait for running work and close stores, which a crash shows to be unnecessary.

## Measured

[Upgrading](runs/before-ccfd265/README.md#an-upgrade) has the runs. In one run with 29 processes, a node was running again 140 to 240 ms after its
switch. The gap grows with the blocks that executors and gateways replay above their checkpoints. Finishing a sweep before the vote would
shorten that, and is not built.

The second binary of those runs has the next two version numbers, and the same messages and contract. The old one refuses its connections, its jobs and its
epoch as it would refuse a real release's. A conversion of stored formats would add its own time.

## The first real upgrade

Release `ccfd265` was upgraded on one loaded machine, with a load average of 40 to 160 on 32 cores, `--work 500` and the old binary's load generator.

| Procedure | Processes | Offered | Sealed | Longest seal gap | Longest wait |
|---|---|---|---|---|---|
| `bench/upgrade.sh`: protocol and rules in one change | 25 | 600 tx/s | All 24,000 | 1.9 s | 3.1 s |
| The changelog's two changes, with workers | 29 | 800 tx/s | All 48,000 | 0.9 s | 1.2 s |

Both ledgers passed an audit. In the second run, `remint check` found no violation, and an old wallet's event stream had no gap or repeat.
A ledger, a receipt and a wallet key that a build of `198a0f1` wrote also opened, and that ledger then activated rules version 4.
