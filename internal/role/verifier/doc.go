// Package verifier re-executes sampled chunks. It holds no ledger state and follows no chain: a
// ticket, which carries the draw, is all the authority that a chunk needs.
//
// # Messages
//
// A verifier sends every executor a VerifierReport, which orders the executors by their round trip. The first that
// has a result sends a ChunkPush for each chunk that needs the verifier. A VerifyRequest names a chunk whose
// approval is late, and whose data the verifier pulls with ChunkRequest. An approval goes to every executor, in a
// report. A Challenge goes to a few consensus nodes.
//
// The check of a ticket overlaps the run of the chunk. Package forwarding carries the reports.
//
// A supplier of large results names its workers in a RelayOffer. The verifier then admits their connections, and
// treats each RelayedPush as the supplier's own push. It acknowledges only probes, and revokes that after a missing push.
//
// # Faults
//
// Any executor may withhold or corrupt data. The verifier uses only data with the committed
// DataHash, never answers without it, and ejects a supplier after missing or invalid pushes. Faulty executors can
// send any valid ticket, so a chunk outside the first stage needs a budget of hedges or f+1 requests, or runs only in
// idle time. An idle verifier starts a run before the ticket is verified only if the sender's last push was useful, so a
// forged one wastes one run for each ban.
//
// # Persisted state
//
// The store "answers" holds the latest answers, each synced before it is sent (I4). An answer is a
// function of its chunk, so a verifier that loses the store cannot contradict itself. The same sync covers the
// latest draw. That and the latest finalized header that an executor has offered show consensus nodes that their disks
// are older than a seal (package chaincopy).
package verifier
