// Package aggregation is the part of an executor that collects the approvals of its drawn results, and decides
// which verifiers are late. Consensus nodes verify what it publishes, so its timers and its unproven inputs
// affect only speed (I2). Every executor does the same, and one suffices.
//
// # Normal path
//
// At the draw, suppliers push each chunk to its planned verifiers, which answer every executor. Once all chunks have
// passed a stage, the executor sends the sums of the approvals to the consensus nodes.
//
// # Late verifiers
//
// A result's allowance follows from the time in which half of its planned approvals arrived, so a general backlog
// makes nobody late. The checks of each supplier have an allowance too, and the longer one counts, so a late push
// makes nobody late either. A planned verifier is late after its network path and one allowance, and has missed the
// chunk after two and the time for a pull. Three mechanisms act on that:
//
//   - Demotion. The executor's DemotionReport flags the verifiers that are silent, ejected or being relieved of a
//     backlog. A block demotes those that f+1 executors flag, so that later samples do not hold them.
//   - The hedge. A chunk that cannot pass without a failed verifier is pushed to the fewest further ones, each by
//     its own supplier. A late check also gets one request, because its push may be missing.
//   - The miss score. A miss ejects the verifier, for four times as long as its previous ejection.
//
// Each absent verifier adds to the load of the others. So unless cores would stay idle without all late verifiers,
// those that still make progress are neither replaced nor ejected, only the latest few are relieved, and no spare
// checks are pushed. That excuse does not cover a verifier whose checks take several times as long as most others'.
//
// Only the first few results that need approvals have deadlines and hedges, which bounds the load that both add to
// a backlog.
//
// # Stalls
//
// While the sealed height does not rise, the executor repeats its sums and its requests.
package aggregation
