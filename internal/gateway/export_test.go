package gateway

// ExhaustConditionalBudget makes g refuse every transaction that its sealed state would skip, unless its address has a credit.
func (g *Gateway) ExhaustConditionalBudget() { g.conditionalBudget.SetBurst(0) }

// SpendCredits removes the credits that client has earned with its fees.
func (g *Gateway) SpendCredits(client string) { g.getClientLimits(client).creditCount.Store(0) }
