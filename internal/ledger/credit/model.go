//go:build fakecrypto

package credit

// ConfigureModel scales the bounds of the debt limits in this process, as if each transaction stood for
// transactionCount. No node may be running.
func ConfigureModel(transactionCount uint64) { modelScale = transactionCount }
