// Package dropday models the wait of a drop day on 900 operator nodes. It runs the production state
// machines of all roles, workers included, on simulated machines with limited cores and bandwidth.
//
//	internal/testing/simulation/dropday/run.sh -network A -scenario slow     # -help lists the flags
//
// One simulated transaction stands for 16 (2 on W). Signatures are the fakecrypto double and
// the contract does one iteration. Package meter counts both, and the machines charge their real cost.
//
// The figures are those of a model, for comparing designs. It omits congestion control, handshakes, the client API,
// disk throughput and garbage collection, and an executor sizes its jobs for one iteration.
// journal/drop-day-model.md compares it with real runs.
package dropday
