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
// request, because its push may be missing. A hedge gets it as soon as its verifier has skipped it for a later result.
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
// it, each time for four times as long. It returns with a low weight, and no chunk counts on it until it has approved one before the time of a miss.
//
// # Stalls
//
// While the sealed height does not rise, the executor repeats its sums and its requests. While approvals arrive, only
// the lowest result repeats its requests.
//
// # Constants and bounds
//
// The durations are those of a block interval of 50 ms. The typical value of a report is the mean of the middle third. The allowance is
// twice the median check plus 50 ms. The load is the share of the time in which the typical verifier is busy, raised by a long median
// check and by the work that failed verifiers leave to the others. The headroom is 0.7 divided by the load, minus 1, and at most 1.
//
//   - Weight. A verifier of weight w takes part in w of 16 blocks. If its checks take over 1.25 times the typical one, its weight is
//     divided by the square of the excess factor. It is divided by e for each four median checks of excess backlog. A block takes the
//     (f+1)th lowest of the executors' weights, so faulty executors alone change none. At most f verifiers are demoted besides the
//     convicted, and those of low weight may displace 2% of the verifiers from that set.
//   - Failure. A verifier has stopped after 360 ms of silence, or if it misses a check by two allowances and 200 ms. A backlog lengthens
//     both. If an eighth of all fail together, 110 ms or about two idle allowances suffice. This covers the first 16 open results.
//     Ejections last 1, 4, 16 and then 64 to 128 s.
//   - Extra checks. Below a load of 0.4, spare verifiers of the base sample get the chunk at the draw. A waiting result replaces all its
//     awaited checks at once, and the later the more that costs. Its budget is the headroom as a share of its planned checks, less the
//     replacements of failed verifiers. An executor adds at most a quarter to its pushes.
//   - Supply. A late supplier is bypassed for 0.4 s, or for 8 s to 10 minutes by a verifier that has missed its pushes or replies. A queued
//     push is pulled only within the headroom, or after 1 s. A backup supplies at most twice an even share.
package aggregation
