// Package sealing is the half of a consensus node that turns finalized blocks into seals. It
// commits results, shares draws, aggregates approvals, votes on seals and produces the decisions
// and silence reports that package ordering puts into blocks. It follows the rules of drawing and
// sealing in docs/architecture.md.
//
// # Normal path
//
// All heights are pipelined, up to 256 above the sealed one.
//
//  1. With f+1 SignedResult messages for a result that follows from its parent and block, the node
//     syncs the signers' attempts and sends the executors its DrawShare. The block must be finalized,
//     or be a child of the tip that has the node's synced Finalize vote and no decisions (I9). Other
//     results wait, up to 16 heights above the tip. Seal votes always wait for the finalization.
//     attempts.go bounds the attempts that voids can renew.
//  2. An aggregator that has the DrawNotice collects Approval messages until every chunk passes a
//     stage. It verifies their sums in batches as they pass, and sends its neighbors a partial
//     approvedNotice after each batch. It broadcasts the complete one.
//  3. Each node verifies one sum per chunk, syncs the approved result and broadcasts a sealVote. A
//     quorum of votes interpolates to the seal.
//
// # Timeouts
//
// An aggregator reminds late verifiers with VerifyRequest. It widens a chunk only for those that do
// not acknowledge or stay late, and sends VerifyRelease to those that a chunk no longer needs. Later
// rounds of aggregators join at the lowest unsealed heights. While the sealed height does not rise,
// a node repeats its votes, forwards its approved results and broadcasts a sealStatus to find a
// peer for its SealRequest, so one honest holder of the evidence suffices. Only the repeats above the
// lowest unsealed height back off.
//
// # Decisions
//
// A MissingBatch starts a search whose failure is a VoidBatch vote. If such votes and seal votes
// split, holders of the approved result vote for KeepHeight. A Challenge is re-executed and
// forwarded. Tags are audited after the seal, and wrong ones are forwarded as tagEvidence. A node
// also joins any conviction that f+1 nodes voted for. The audit yields each verifier's miss score,
// from which a silenceNotice follows while it differs from the demoted set.
//
// # Faults
//
// Safety needs at most f faulty consensus nodes, and either at most f faulty executors (I8) or at
// most f faulty verifiers (I9). No timeout affects it (I2). A node that sends an invalid BLS
// signature, challenge or report is ignored until this node restarts.
//
// # Stored state
//
// The store "sealing" holds every seal record, the abstention bound, the undecided decision votes
// and, per unsealed height, the attempts, voted results, attestations and refuted results. Each
// signature is released only after its record is synced (I4). Miss scores are not stored.
package sealing
