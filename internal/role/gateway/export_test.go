package gateway

// ExhaustConditionalBudget makes g refuse every transaction of the address "client" that its sealed state would skip,
// unless the address has a credit.
func (g *Gateway) ExhaustConditionalBudget() { g.getClientLimits("client").conditional.SetBurst(0) }

// SpendCredits removes the credits that client has earned with its fees.
func (g *Gateway) SpendCredits(client string) { g.getClientLimits(client).creditCount.Store(0) }
