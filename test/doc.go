// Package test runs networks of real processes under load and injects faults. It imports no code of a
// node: it uses only the remint binary, its files, its monitor endpoints and the public client.
//
// Each scenario asserts that its fault happened, and then that the promises of docs/guarantees.md
// held. No scenario asserts a speed. The tests need Linux, and loopback ports 16000 to 28999.
//
//	go test -tags byzantine ./test                  the few defaultScenarios
//	go test -tags byzantine,long ./test             crashes, disks, overload and Byzantine nodes; runs on 2 cores
//	go test -tags byzantine,long,multicore ./test   also large networks and long runs; needs about 16 cores
//
// The long sets need a -timeout above the default. promise_check.sh runs the scenarios with the
// tag promises, which need root.
//
// A failed scenario keeps its directory, with the logs, histories and exports, and prints its path.
package test
