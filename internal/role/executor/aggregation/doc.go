// Package aggregation is the part of an executor that collects the approvals of its drawn results, and decides
// the weights of the verifiers. Consensus nodes verify what it publishes, so its timers and its unproven inputs
// affect only speed (I2). Every executor does the same, and one suffices.
//
// # Normal path
//
// At the draw, suppliers push each chunk to its planned verifiers, which answer every executor. Once all chunks have
// passed a stage, the executor sends the sums of the approvals to the consensus nodes.
//
// # Weights
//
// A verifier takes part in the share of the blocks that its weight gives. It reports the duration of its checks and its
// backlog, and the weight falls as those exceed the typical verifier's. Both start when a chunk has arrived, so a late
// push lowers no weight. A report can only lower the weight of its sender: it delays no deadline, and the delay of a
// late check counts as backlog too. The executor sends the weights in its DemotionReport, and each block derives its
// demoted set from a quorum of those.
//
// # Failed verifiers
//
// A result's allowance follows from the time in which half of its planned approvals arrived, so a general backlog
// makes nobody late. The checks of each supplier have an allowance too, and the longer one counts, so a late push
// makes nobody late either. A planned verifier is late after its network path and one allowance, and has missed the
// chunk after two and the time for a pull. A late check gets one request, because its push may be missing.
// An executor whose own median check is late calls itself slow in its offers, which moves its verifiers to the others.
//
// A verifier has weight 0 while it is silent, suspended or ejected. A miss only suspends a verifier that was seen to
// approve earlier checks meanwhile, until its queue is empty. Any other miss ejects it, for four times as long as the
// previous one. It then returns on probation, so that no block waits for it to miss again.
//
// # Hedges
//
// A chunk that cannot pass without a failed verifier, one on probation or a missed check is pushed to the fewest further
// verifiers, each by its own supplier. All other additional checks only shorten a wait, and end as the load grows:
// the spare checks at the draw, the hedges for verifiers of a low weight, and the hedges for the last missing checks.
//
// Only the first few results that need approvals have deadlines and hedges, which bounds the work that both add to
// a backlog.
//
// # Stalls
//
// While the sealed height does not rise, the executor repeats its sums and its requests.
package aggregation
