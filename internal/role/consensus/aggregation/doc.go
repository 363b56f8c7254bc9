// Package aggregation is the part of a consensus node that collects the approvals of drawn results.
// It signs nothing and stores nothing. Every node verifies what it publishes, so its timers and its
// unproven inputs affect only speed (I2).
//
// # Normal path
//
// Executors choose the verifiers of each chunk at the draw (package scheduling), and these answer the
// height's first aggregators unasked. Once every chunk has passed a stage, an aggregator verifies one sum
// per group of approvals, and publishes the sums.
//
// # Failures that no report showed
//
// The verifiers that are asked together form a wave. The rest of a wave is overdue at twice the time in
// which half of it answered, so a general backlog makes nobody overdue. A chunk that has not passed then
// is widened: a new wave replaces its overdue verifiers. If hardly anyone answers, the cause is not the
// verifiers, so the requests are only repeated. Later rounds of aggregators join after the same timeout.
package aggregation
