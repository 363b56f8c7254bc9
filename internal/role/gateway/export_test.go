package gateway

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// ExhaustConditionalBudget makes g refuse every transaction of the address "client" that its sealed state would skip,
// unless the address has a priority token.
func (g *Gateway) ExhaustConditionalBudget() {
	g.clients.getClientLimits("client").conditional.SetBurst(0)
}

// SpendPriorityTokens removes the tokens that client has earned with its fees.
func (g *Gateway) SpendPriorityTokens(client string) {
	g.clients.getClientLimits(client).priorityTokenCount.Store(0)
}

// GetSentRefusal returns the code that a client gets if g sends update now.
func (g *Gateway) GetSentRefusal(update Update) string {
	return convertUpdates([]Update{update}, g.getProgress(), g.storefront.GetCodeName).Updates[0].GetRefusal().GetCode()
}

// CountInFlight returns the number of admission slots in use.
func (g *Gateway) CountInFlight() int { return g.pending.limiter.CountInFlight() }

// CountQueued returns the number of transactions that wait for admission.
func (g *Gateway) CountQueued() int { return g.pending.limiter.CountQueued() }

// ExhaustCommonCredit leaves g only the credit of each account.
func (g *Gateway) ExhaustCommonCredit() {
	g.pending.credits.common.Add(g.pending.credits.height, -1e12)
}

// CountPending returns the number of pending transactions, and of the accounts that have signed them.
func (g *Gateway) CountPending() (transactionCount, signerCount int) {
	return len(g.pending.transactions), len(g.pending.credits.senders)
}

// MakeBackend returns a Backend without the limits of a server.
func (g *Gateway) MakeBackend() Backend { return Backend{&service{gateway: g}} }

// ObserveWriteSearches makes g call onSearch for each value that it proves from its history.
func (g *Gateway) ObserveWriteSearches(onSearch func()) { g.index = observedIndex{g.index, onSearch} }

type observedIndex struct {
	Index
	onSearch func()
}

func (x observedIndex) OpenView(height uint64, isLocal bool) (IndexView, error) {
	view, err := x.Index.OpenView(height, isLocal)
	return observedView{view, x.onSearch}, err
}

type observedView struct {
	IndexView
	onSearch func()
}

func (v observedView) FindNextWrite(key state.Key, height uint64, isMatch func(protocol.Location) (bool, error)) (bool, error) {
	v.onSearch()
	return v.IndexView.FindNextWrite(key, height, isMatch)
}
