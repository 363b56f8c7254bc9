// Package sealing is the half of a consensus node that turns finalized blocks into seals. It
// commits results, shares draws, votes on seals and produces the decisions that package ordering puts
// into blocks. Package safety decides what it may sign.
//
// # Normal path
//
// All heights are pipelined, up to 256 above the sealed one, and from Rules6 on their draws up to 64.
//
//  1. With f+1 SignedResult messages for a result that follows from its parent and block, the node
//     syncs the signers' attempts and sends the executors its DrawShare. The block must be finalized,
//     or be a child of the tip that has the node's synced Finalize vote and no decisions (I9). Other
//     results wait, up to 16 heights above the tip. Seal votes always wait for the finalization.
//     The sync normally happens earlier, once the node has accepted the block.
//  2. Each executor sends its ApprovalSums when every chunk has passed.
//  3. Each node verifies one sum per group, and waits until the executors and the verifiers can reveal the
//     block, its voids and its keep (I18, package chaincopy). It syncs the approved result and sends a sealVote to the
//     height's combiners. They interpolate a quorum of votes to the seal, and pass it on in a sealNotice.
//
// # Timeouts
//
// While the sealed height does not rise, a node repeats its votes to all, forwards its approved results
// and broadcasts a sealStatus to find a peer for its SealRequest, so one honest holder of the evidence
// suffices. Peers answer it with the seals that need a quorum of voters and holders. Only the repeats above the lowest unsealed height back off.
//
// # Decisions
//
// A MissingBatch starts a search whose failure is a VoidBatch vote. If such votes and seal votes
// split, holders of the approved result vote for KeepHeight. In the blocks from before its start, a node
// attests nothing up to the latest draw that the verifiers report (I18). A Challenge is re-executed and
// forwarded. Executors send wrong tags in a TagAccusation after the seal. A node
// also joins any conviction that f+1 nodes voted for. After a block with voids, it votes for SettleDraws.
//
// # Components
//
// Sealer passes events to three components that share a heightTable: resultTracker decides which results are live,
// voter signs their draws and seals, and disputeRules returns the decisions to vote for. The queues, the combiner and
// the recordRequester verify what peers send, off the loop.
//
// # Faults
//
// Safety needs at most f faulty consensus nodes, and either at most f faulty executors (I8) or at
// most f faulty verifiers (I9). No timeout affects it (I2). A node that sends an invalid BLS
// signature, challenge or report is ignored until this node restarts.
//
// # Stored state
//
// The store "sealing" holds every seal record, the abstention bound and whether it has a clearance, the excluded executors, the attempts at missed seals, the undecided
// decision votes and, per unsealed height, the attempts, voted results, attestations and refuted results. Each
// signature is released only after its record is synced (I4).
package sealing
