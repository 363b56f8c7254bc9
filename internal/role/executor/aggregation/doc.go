// Package aggregation is the part of an executor that collects the approvals of its drawn results, and decides
// the weights of the verifiers. Consensus nodes verify what it publishes, so its timers and its unproven inputs
// affect only speed (I2). Every executor does the same, and one suffices.
//
// # Normal path
//
// At the draw, suppliers push each chunk to its planned verifiers, which answer every executor. Once all chunks have
// passed a stage, the executor sends the sums of the approvals to the consensus nodes.
//
// # Late and stopped peers
//
// A peer that has stopped is replaced at once, whatever that costs, because the result cannot pass otherwise. A peer
// that is only late is replaced within one budget for each result, which shrinks as the load grows. A backlog thus
// causes few hedges and pulls, and no ejection.
//
// A result's allowance follows from the time in which half of its planned approvals arrived, so a general backlog
// makes nobody late. A check is late after its network path, the lag of its supplier and one allowance. It then gets one
// request, because its push may be missing.
//
//	          has stopped if                                       is otherwise
//	verifier  it is silent, or has missed a check                  hedged within the budget, and loses weight
//	supplier  its oldest open result lacks its median too long     bypassed within the budget, and calls itself slow
//
// Many verifiers that are overdue or idle together have stopped without the full timeout. Beyond f failed ones, those
// that approved most recently count as late.
//
// The verifiers of a bypassed supplier pull their planned chunks and their hedges. A hedge goes to the fewest further
// verifiers with which its chunk can pass, each by its own supplier. Only the first results that need approvals have
// deadlines and hedges.
//
// # Weights
//
// A verifier takes part in the share of the blocks that its weight gives. It reports the duration of its checks and its
// backlog, and the weight falls as those exceed the typical verifier's. A report can only lower the weight of its
// sender: the delay of a late check counts as backlog, and the part that no other check explains as its duration. The
// executor sends the weights in its DemotionReport, and each block derives its demoted set from a quorum of those.
//
// A verifier has weight 0 while it has stopped or is ejected. A missed check, a wrong tag or mostly late checks eject
// it, each time for four times as long. It returns with a low weight, and no chunk counts on it until it has approved one.
//
// # Stalls
//
// While the sealed height does not rise, the executor repeats its sums and its requests. While approvals arrive, only
// the lowest result repeats its requests.
package aggregation
