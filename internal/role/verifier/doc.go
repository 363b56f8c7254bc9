// Package verifier re-executes sampled chunks. It holds no ledger state and follows no chain: a
// ticket, which carries the draw, is all the authority that a chunk needs.
//
// # Messages
//
// A verifier sends every executor a VerifierReport. Its supplier (see package scheduling) sends a
// ChunkPush for each chunk whose plan holds the verifier. A consensus node's VerifyRequest names any
// other chunk, whose data the verifier pulls with ChunkRequest. The answer, an Approval or a Challenge,
// goes to the first aggregators of the height and to every requester. Each push carries the supplier's
// latest seal, which removes the waiting chunks of sealed heights.
//
// Each push also carries a time limit, which gives its chunk a deadline. The verifier
// sends a Decline for a chunk that would miss it, and runs that chunk only if a request then requires it.
//
// A busy supplier names its workers in a RelayOffer. The verifier then admits their connections,
// treats each RelayedPush as the supplier's own push, and acknowledges it to the supplier.
//
// # Faults
//
// Any executor may withhold or corrupt data. The verifier uses only data with the committed
// DataHash, never answers without it, and prefers its next supplier after a missing or
// invalid push. Faulty senders can add any valid ticket, so the tasks that only they can add get a
// bounded share of the turns, and senders alternate.
//
// # Persisted state
//
// The store "answers" holds the latest answers, each synced before it is sent (I4). An answer is a
// function of its chunk, so a verifier that loses the store cannot contradict itself.
package verifier
