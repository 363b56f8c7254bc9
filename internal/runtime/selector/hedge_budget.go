package selector

// HedgeBudget bounds hedges, the requests that are repeated at a second peer while the first may still answer.
// When all peers are slow, hedges thus add only a fixed share to the load. The unit is the caller's: requests,
// transactions or bytes.
type HedgeBudget struct {
	share, burst, balance float64
}

// NewHedgeBudget returns a full budget. Each unit of first attempts earns share units of hedges, of which at most
// burst can be saved.
func NewHedgeBudget(share float64, burst int) *HedgeBudget {
	return &HedgeBudget{share: share, burst: float64(burst), balance: float64(burst)}
}

// Earn credits count units of first attempts.
func (b *HedgeBudget) Earn(count int) { b.balance = min(b.balance+b.share*float64(count), b.burst) }

// Spend charges count units of hedges if the budget has them, and reports whether it did.
func (b *HedgeBudget) Spend(count int) bool {
	if b.balance < float64(count) {
		return false
	}
	b.balance -= float64(count)
	return true
}
