// Package safety decides what a consensus node may sign in sealing: draw shares, seal votes and
// attestations that a batch is missing.
//
// It is a state machine without a clock, a network or a disk, so no timeout and no scheduling decision can
// affect a rule (I2). Package sealing checks that a result is valid and approved, asks here, and syncs
// each new commitment before it releases the signature (I4).
//
// The input of a result is its parent result, its block and the set of voided batches. An input has exactly one correct result.
// A decision, such as a void or a conviction, needs a quorum of signatures, and takes effect in a finalized block.
// The figures below are those of 64 consensus nodes and 10 executors.
//
// # Rules of drawing
//
// Each draw gives a wrong result one small chance of a sample that approves it. These rules therefore limit the draws:
//
//   - Each executor has one attempt per input. A node counts an executor's signature toward only one result, so it signs for at most 2
//     results, and at most 3 can be drawn. Honest executors always have their attempt left.
//   - A wrong result excludes its signers. A node draws at most 64 heights above its seal. Once a seal contradicts a result, it counts
//     the signers no more, and votes to convict them.
//   - The chain pays for each void, because a void gives later heights new inputs. It charges 3 draws for each height that may have had
//     one to the draw budget, and refuses a void that exceeds it. A quorum then settles the charge to the heights that its nodes signed.
//     Until the parent result is sealed, an executor counts for at most 2 inputs of a block, and after a void no draw passes a missing batch.
//   - Only a block that cannot be abandoned has a draw. Before the finalization, a node signs only for a block that has its Finalize
//     vote, and no decision in itself or an unfinalized ancestor. A draw needs 22 honest shares, and 22 such votes leave no quorum to
//     abandon the block. A result of an abandoned block costs executors no attempt and convicts nobody.
//
// # Rules of sealing
//
// These rules ensure that each height gets only one seal:
//
//   - A node votes to seal one result per input. The block must be finalized, the node must have verified the approvals, the voided
//     batches must match its chain, and the parent must be sealed or have its vote. An empty block needs no approvals. Its seal, and that
//     of a void, instead wait until f+1 verifiers have synced a finalization that covers it, or a later block has approvals.
//   - A void and a seal exclude each other. A node never both declares a batch missing and votes for a result that depends on it. If the
//     nodes split, those that saw the approvals vote for a decision to keep the height. The first of the two decisions to be finalized
//     applies, and releases the nodes that had chosen otherwise. A restored disk may have forgotten its vote, so after each start a node
//     asks the verifiers for their latest draw. In the blocks from before that start, it declares nothing missing up to that draw.
//   - A node that lost a store abstains at every height for which it may have signed. It then shares no draw until a quorum reports no
//     unconvicted wrong result at those heights. If more than f nodes abstain, no quorum is left. They then join the draw and vote to
//     keep the height, which excludes a void, and only then vote for its seal. In a recovery, the operator's count of intact nodes
//     stands for those that are down.
//
// # The bound on failed draws
//
// This holds from Rules6 on. There are n consensus nodes, of which f may be faulty and q = n-f are a quorum. All E
// executors collude, and a result needs k of them. W is protocol.MaxDrawnHeights. The proof assumes that:
//
//   - finalized blocks stay final;
//   - a node that has forgotten a share abstains at its height, or counts against f;
//   - the faulty verifiers are fixed before each draw, so that one wrong result passes with probability 2^-SecurityBits.
//
// The lowest wrong result that is ever sealed has a correct parent, so only the draws of wrong results with a correct
// parent matter. The finalized chain gives each height one input with a correct parent, which only a void at that or a
// lower height replaces. Abandoned blocks have no draw. Each such draw is thus for an input that is replaced, or final.
//
// Lemma 1: an input has at most D = floor(floor(E/k) q/(q-f)) draws. An honest node counts each executor toward one of
// its results, so it shares at most E/k draws. A draw takes q-f of the q honest nodes. Fewer faulty nodes lower that ratio.
//
// Lemma 2: the replaced inputs have at most protocol.MaxSpentDraws draws for each budget. Let the block at height B have
// its lowest void at height v. No result of a replaced input exists from B on, since a node shares none before it has
// finalized B. None is drawn above v+W-1: a node shares at most W heights above its seal, and the old input of v is
// never sealed. A node that has the new seal of v before B is not among the q-f honest voters of that seal, which
// leaves too few for a draw. So the block is charged D min(W, B-v), and is invalid if that exceeds the budget.
// A node that has finalized B shares no replaced result again. It votes for SettleDraws with a count c only if it has
// shared none from v+c on. A quorum of those votes has an honest node in common with the shares of any draw, so
// D c covers the block. Only a RenewDraws decision resets the sum, and it needs a quorum of operators. The next epoch
// continues the sum of the last block, and adds the highest charge for each later block with voids.
//
// Lemma 3: the final inputs have at most floor(E W/k q/(q-f)) draws of wrong results. Take the lowest height h at which an
// honest node counts an executor toward one. Until it has the seal of h, it shares at most W heights from h on, with
// one attempt for each input. That includes the heights whose seals it skips, for example into the next epoch: it keeps their attempts,
// and shares that many heights fewer until it has traced their results. That seal then excludes the executor at this node, through restarts and epochs, and the
// node votes to convict it. So each of the q honest nodes has E W such attempts, a share takes k, and a draw q-f shares.
//
//	  n   E   D   Lemma 2   Lemma 3   Total   Probability at 30 bits   at 20 bits
//	 64  10   3       688       312   1,000                  9.32e-7      9.54e-4
//	  7   4   3       688       213     901                  8.40e-7      8.60e-4
//	  4   4   3       688       192     880                  8.20e-7      8.40e-4
//	any any   5       688       383   1,071                  9.98e-7      1.03e-3
//
// Lemma 4: with any number of lost or restored disks, the final inputs have at most W m(m+1)/2 q/(q-f) draws of wrong
// results, where m = floor(E/k). That is 375 in the first row, and at most 383 unless 3 divides E, which makes it 767.
// A node's losses divide its history into intervals. Each of its unresolved heights occupies one of W slots, whose release excludes the
// executors of a wrong result there. So an executor counts toward one wrong result for each slot, and an interval that begins with
// j k executors convicted has at most W(m-j) such shares. If none of those is part of a draw, the interval adds nothing.
// Otherwise the next interval begins with the clearance: q-1 other nodes have compared all their attempts at the forgotten heights
// with the seals, and the chain has convicted the signers of the wrong ones. The node counts against f until then, so these
// include an honest node that shared that draw. If that one has lost its disk too, its own clearance stands for the comparison. It counted k executors
// that were not convicted when the interval began, because a clearance waits for the seal of the convictions. So j has risen.
//
// Lemmas 3 and 4 are not renewed with the budget, but they grow with each replaced executor: by 31.3 and at most 188 draws in the first row. They grow by
// at most 9 for each honest node that joins, or that enters an epoch without a clearance for its disk. Only the operators begin an epoch.
// Such a node reports as if it had a clearance, and one that has left reports nothing. The q-1 reports may then include no node that
// shared a draw of an earlier epoch, so one more interval of each node may leave j unchanged. That adds W m/(q-f) draws for each node
// that later loses its disk: 5.8 in the first row, and 250 for all. docs/known-issues.md lists that.
// A recovery, which f false claims and one lost disk suffice to start, breaks the second assumption and needs no clearance. It adds
// at most D W draws, and 9 for each lost disk.
//
// Rules before Rules6 allow 5,000 draws for each restart or epoch, and one for every 52 blocks.
//
// Honest executors have no budget to exhaust: an input always has their attempt. An exhausted DrawBudget stops only voids,
// and progress within the fault bound needs none, because two honest executors hold each ordered batch. Nodes that have
// attested a refused void are released by a keep. A renewal needs no seal.
package safety
