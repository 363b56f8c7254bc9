package collector

import (
	"maps"
	"math"
	"net/netip"

	"github.com/remint/remint/internal/ledger/credit"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// gatewayKey identifies the connection of a gateway, and the address that outlives it.
type gatewayKey struct {
	id      peer.ID
	address netip.Addr
}

// gatewayCredits divides the author's credit at the executors among gateways, which are anonymous. A
// gateway spends its own savings, and then borrows from a common pool.
type gatewayCredits struct {
	// poolSize is less than the author's debt limit, because executors settle at different times.
	poolSize float64
	height   uint64
	balances map[gatewayKey]credit.Balance
	// addressDebts and totalDebt are sums of the negative balances.
	addressDebts map[netip.Addr]credit.Balance
	totalDebt    credit.Balance
}

func newGatewayCredits(committee *protocol.Committee) *gatewayCredits {
	return &gatewayCredits{
		poolSize: float64(credit.GetAuthorDebtLimit(committee)) * 3 / 4,
		balances: map[gatewayKey]credit.Balance{}, addressDebts: map[netip.Addr]credit.Balance{},
	}
}

// Memory holds the gateways' credits in the latest epoch of a process. The zero value is that of a new process.
type Memory struct{ credits *gatewayCredits }

// transferSavings adds to next what each gateway has saved until baseHeight, and remembers next. Debts end with their
// epoch. They reduce all savings in proportion, because the executors transfer only the author's net balance.
func (m *Memory) transferSavings(next *gatewayCredits, baseHeight uint64) {
	previous := m.credits
	if m.credits = next; previous == nil {
		return
	}
	// Integers make the sums independent of the map's order.
	totalSavings, netTotal := 0, 0
	for _, balance := range previous.balances {
		amount := int(balance.GetAmount(baseHeight))
		totalSavings, netTotal = totalSavings+max(amount, 0), netTotal+amount
	}
	next.height = baseHeight
	for gateway, balance := range previous.balances {
		if amount := int(balance.GetAmount(baseHeight)); amount > 0 && netTotal > 0 {
			next.addCredit(gateway, amount*netTotal/totalSavings)
		}
	}
}

// getAvailable returns the cost that gateway may introduce now. Its debt plus that of its address may
// equal what remains in the pool, so one gateway borrows a third at most, and one address half.
func (c *gatewayCredits) getAvailable(gateway gatewayKey) int {
	balance, addressDebt := c.balances[gateway], c.addressDebts[gateway.address]
	amount := balance.GetAmount(c.height)
	loan := (c.poolSize + c.totalDebt.GetAmount(c.height) + addressDebt.GetAmount(c.height) + min(amount, 0)) / 3
	return int(max(amount, 0) + max(loan, 0))
}

// addCredit adds amount, which may be negative, to the balance of gateway.
func (c *gatewayCredits) addCredit(gateway gatewayKey, amount int) {
	balance, addressDebt := c.balances[gateway], c.addressDebts[gateway.address]
	previous := balance.GetAmount(c.height)
	debtChange := min(previous+float64(amount), 0) - min(previous, 0)
	balance.Add(c.height, float64(amount))
	addressDebt.Add(c.height, debtChange)
	c.totalDebt.Add(c.height, debtChange)
	c.balances[gateway], c.addressDebts[gateway.address] = balance, addressDebt
}

// advanceHeight applies the decay up to height, and deletes the balances that have reached 0.
func (c *gatewayCredits) advanceHeight(height uint64) {
	c.height = height
	isZero := func(balance credit.Balance) bool { return math.Abs(balance.GetAmount(height)) < 1 }
	maps.DeleteFunc(c.balances, func(_ gatewayKey, balance credit.Balance) bool { return isZero(balance) })
	maps.DeleteFunc(c.addressDebts, func(_ netip.Addr, debt credit.Balance) bool { return isZero(debt) })
}
