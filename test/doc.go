// Package test runs networks of real processes under load and injects faults. It imports no internal
// package: it uses only the remint binary, its files, its monitor endpoints and the public client.
//
// Each scenario asserts that its fault happened, and then that the promises of docs/guarantees.md
// held. No scenario asserts a speed. The tests need Linux, and loopback ports 16000 to 28999.
//
//	go test ./test                             crashes, pauses, disks and overload; runs on 2 cores
//	go test -tags byzantine ./test             also Byzantine nodes; runs on 2 cores
//	go test -tags byzantine,multicore ./test   also large networks and long runs; needs about 16 cores
//
// The tagged sets may need a -timeout above the default. promise_check.sh runs the scenarios with the
// tag promises, which need root.
//
// A failed scenario keeps its directory, with the logs, histories and exports, and prints its path.
package test
