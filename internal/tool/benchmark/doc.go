// Package benchmark runs scenarios of load and faults on the machines of a hosts file, audits the
// ledger and writes the raw results.
//
// Machines exchange no commands. Each derives the whole schedule from the same hosts file, scenarios,
// seed and start time, and carries out its own part: a machine with nodes runs, slows, pauses and
// restarts them, and a machine without nodes generates a share of the load. One process can also
// carry out every part, for a network on loopback addresses.
//
// Nodes, load and checks are child processes of one executable, which may be of another commit.
package benchmark
