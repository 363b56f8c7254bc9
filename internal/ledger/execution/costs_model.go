//go:build fakecrypto

package execution

import "time"

// ConfigureModel makes every Engine of the process schedule as if its machine had coreCount cores, a task
// stood for transactionCount transactions, and an iteration for iterationCount. No Engine may be running.
func ConfigureModel(coreCount, transactionCount, iterationCount int) {
	modelCoreCount = coreCount
	factor := time.Duration(transactionCount)
	costs.task, costs.check = factor*defaultCosts.task, factor*defaultCosts.check
	costs.iteration = factor * time.Duration(iterationCount) * defaultCosts.iteration
}
