//go:build fakecrypto

package execution

import "time"

// ScaleCosts makes every Engine of the process schedule as if a task stood for transactionCount
// transactions, and an iteration for iterationCount. No Engine may be running.
func ScaleCosts(transactionCount, iterationCount int) {
	factor := time.Duration(transactionCount)
	costs.task, costs.check = factor*defaultCosts.task, factor*defaultCosts.check
	costs.iteration = factor * time.Duration(iterationCount) * defaultCosts.iteration
}
