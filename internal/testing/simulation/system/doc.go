// Package system simulates a whole network: the production state machines of all roles and a
// client, under faults that are drawn from one seed.
//
// A run draws the size of each role, the latencies, the twins and, with the byzantine build tag,
// the Byzantine nodes. It then injects overlapping faults under load: loss, delay, duplication and
// reordering; partitions; dropped message types; pauses; power loss of some or all nodes; old, empty
// and full disks; and clock steps. Finally it ends every fault but the twins and Byzantine nodes.
//
// # Checks
//
// Safety is checked on every message that a node sends and every answer that the client gets:
//
//   - each height has one finalized block and one seal;
//   - the sent shares and the faulty nodes' keys yield a draw for no other block (I9);
//   - each sealed result equals a sequential execution that shares only the contract with the engine;
//   - each batch is ordered once, inside the window, and each nonce executes once;
//   - no honest node signs conflicting messages, is convicted or stops with an error;
//   - an honest gateway answers only with valid receipts and value proofs, and with the first outcome.
//
// After the faults end, every transaction must be answered and every honest node must catch up.
// Meanwhile no gap between seals may exceed maxSealGap. The -times flag prints the recovery times.
// Every node then loses power, and new transactions must be answered while f nodes of each role stay down.
//
// TestEpochSeeds adds changes of membership during the faults: nodes of every role join with an empty
// disk, leave or replace convicted ones, and proposals compete. All nodes must enter the same epochs.
//
// TestAgedSeeds shortens the retention of every role, and passes it four times. Members stay away for about that long, return during
// faults, and recover from lost disks before the next restart.
//
// TestCombinerSeeds has sites that are large enough for the combiners of votes, and often makes all of those Byzantine.
//
// TestFieldMutationSeeds makes one member of each role, and a worker, send messages of every type with arbitrary
// fields. In TestReplaySeeds they send the genuine messages of earlier heights and epochs, relabeled as current.
//
// Byzantine nodes, twins and nodes that join, leave or lose their disk share the fault bound of their
// role. The exception is a collusion run, in which all executors forge results, f verifiers approve them and
// no honest verifier gets chunk data. It checks only safety (I9).
//
// # Running
//
// A run depends only on its seed, the build tags and GOMAXPROCS, which the tests set to 1. The
// fakecrypto tag replaces signatures with a fast, forgeable double.
//
//	go test -tags byzantine,long ./internal/testing/simulation/system   # quick set and planted bugs
//	internal/testing/simulation/system/sweep.sh 0 100000                # a seed range, on all cores
//	go test -tags byzantine,fakecrypto ./internal/testing/simulation/system -run TestSeeds -first-seed 7 -seed-count 1 -log
package system
