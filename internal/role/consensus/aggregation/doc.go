// Package aggregation is the part of a consensus node that collects the approvals of drawn results.
// It signs nothing and stores nothing. Every node verifies what it publishes, so its timers and its
// unproven inputs affect only speed (I2).
//
// # Normal path
//
// Executors choose the verifiers of each chunk at the draw (package scheduling), and these answer the
// height's first aggregators unasked. An aggregator sums the approvals once every chunk has passed a stage.
//
// # Failures that no report showed
//
// A chunk is widened as soon as it cannot pass with the approvals that are still expected. None is expected
// from a verifier that has declined, is silent or is overdue. The verifiers that are asked together form a
// wave, whose timeout follows the time in which half of the pushes were approved, so a general backlog makes
// nobody overdue. If hardly anyone answers, the cause is not the verifiers, so the requests are only
// repeated, the first time early if no lower height was unsealed at the draw. Later rounds of aggregators
// join at the interval of those repeats.
package aggregation
