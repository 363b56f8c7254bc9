package gateway

// ExhaustConditionalBudget makes g refuse every transaction that its sealed state would skip.
func (g *Gateway) ExhaustConditionalBudget() { g.conditionalBudget.SetBurst(0) }
