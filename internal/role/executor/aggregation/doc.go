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
// push lowers no weight. The executor sends the weights in its DemotionReport, and each block derives its demoted
// set from a quorum of those.
//
// # Failed verifiers
//
// A verifier has weight 0 while it is silent or ejected. A miss ejects it, for four times as long as the previous one.
//
// A result's allowance follows from the time in which half of its planned approvals arrived, so a general backlog
// makes nobody late. The checks of each supplier have an allowance too, and the longer one counts, so a late push
// makes nobody late either. A planned verifier is late after its network path and one allowance, and has missed the
// chunk after two and the time for a pull. A late check gets one request, because its push may be missing.
//
// # Hedges
//
// A chunk that cannot pass without a failed verifier is pushed to the fewest further ones, each by its own supplier.
// The same holds for late verifiers while cores are idle, and for a few of a very low weight. Each replacement adds
// to the load of the others. So without idle cores, no spare checks are pushed. If ejections would overload the
// others, a check also waits for the backlog that its verifier reports.
//
// Only the first few results that need approvals have deadlines and hedges, which bounds the load that both add to
// a backlog.
//
// # Stalls
//
// While the sealed height does not rise, the executor repeats its sums and its requests.
package aggregation
