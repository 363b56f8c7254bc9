//go:build byzantine && fakecrypto

package dropday

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
)

const (
	dropID         = 1
	sponsorAccount = 0
	// A client checks every failoverDelay whether its gateway has stopped, and then uses the next one.
	failoverDelay = 500 * time.Millisecond
	infiniteWait  = time.Duration(math.MaxInt64)
)

// request is one transaction of the load.
type request struct {
	raw    protocol.RawTransaction
	sentAt time.Time
	// wait is infiniteWait until the first receipt.
	wait time.Duration
	// refusedAt is the time of the latest refusal, or zero.
	refusedAt time.Time
}

// generator sends the drop workload in an open loop.
type generator struct {
	*network
	copyCount, maxCopyCount int
	keys                    []*eddsa.PrivateKey
	nonces                  []uint64
	requests                []*request
	// sponsorKey, if not nil, is the key of sponsorAccount, which then pays every fee.
	sponsorKey *eddsa.PrivateKey
}

func startGenerator(n *network, copyCount int, isSponsored bool) *generator {
	g := &generator{network: n, copyCount: copyCount, keys: make([]*eddsa.PrivateKey, accountCount), nonces: make([]uint64, accountCount)}
	if isSponsored {
		g.sponsorKey = devkeys.DeriveAccountKey(g.committee.DevelopmentSeed, sponsorAccount)
	}
	g.sendOperation(market.Operation{Kind: market.CreateDrop, Drop: dropID, Supply: math.MaxUint32, Price: 1})
	return g
}

// scheduleLoad sends rate transactions per second, before scaling, for duration.
func (g *generator) scheduleLoad(rate int, duration time.Duration) {
	if duration <= 0 {
		return
	}
	interval := time.Duration(g.scale) * time.Second / time.Duration(rate)
	g.world.After(interval, func() {
		operation := market.Operation{Kind: market.BuyDrop, Drop: dropID, MaxPrice: 1}
		if random := g.world.Random(); random.IntN(100) >= 85 {
			operation = market.Operation{Kind: market.Transfer, To: random.Uint64N(accountCount), Amount: 1}
		}
		g.sendOperation(operation)
		g.scheduleLoad(rate, duration-interval)
	})
}

func (g *generator) sendOperation(operation market.Operation) {
	account := g.world.Random().Uint64N(accountCount)
	if g.keys[account] == nil {
		g.keys[account] = devkeys.DeriveAccountKey(g.committee.DevelopmentSeed, account)
	}
	g.nonces[account]++
	transaction := protocol.Transaction{
		ChainID: g.committee.ChainID, Account: account, Nonce: g.nonces[account], Payload: operation.Encode(),
		ExpiryMs: uint64(g.world.Now().Add(5 * time.Minute).UnixMilli()),
	}
	if transaction.PublicKey = g.keys[account].Public(); g.sponsorKey != nil {
		transaction.SignAsSponsor(sponsorAccount, g.sponsorKey)
	}
	r := &request{raw: transaction.Sign(g.keys[account]), sentAt: g.world.Now(), wait: infiniteWait}
	g.requests = append(g.requests, r)
	copyCount := g.copyCount
	if g.maxCopyCount > copyCount {
		copyCount += g.world.Random().IntN(g.maxCopyCount - copyCount + 1)
	}
	for offset := range copyCount {
		g.submitRequest(r, len(g.requests)+offset)
	}
}

// submitRequest sends r to the first usable gateway from gatewayIndex on.
func (g *generator) submitRequest(r *request, gatewayIndex int) {
	gateways := g.members[peer.Gateway]
	gatewayIndex %= len(gateways)
	rotated := slices.Concat(gateways[gatewayIndex:], gateways[:gatewayIndex])
	isUsable := func(m *member) bool { return m.isReachable() && m.role.(*gateway.Gateway).IsReady() }
	target := rotated[max(slices.IndexFunc(rotated, isUsable), 0)]
	env := target.Env()
	env.Post(func() {
		target.role.(*gateway.Gateway).Submit(strconv.Itoa(g.sites.GetSite(gatewayIndex)),
			[]protocol.RawTransaction{r.raw}, func(updates []gateway.Update) {
				switch update := &updates[0]; {
				case update.Receipt != nil:
					r.wait = min(r.wait, g.world.Now().Sub(r.sentAt))
				case update.Refusal == gateway.RefusalUnavailable:
					g.world.After(failoverDelay, func() { g.submitRequest(r, gatewayIndex+1) })
				default:
					r.refusedAt = g.world.Now()
				}
			})
	})
	var checkGateway func()
	checkGateway = func() {
		switch {
		case r.isAnswered():
		case target.isReachable() && target.Env() == env:
			g.world.After(failoverDelay, checkGateway)
		default:
			g.submitRequest(r, gatewayIndex+1)
		}
	}
	g.world.After(failoverDelay, checkGateway)
}

func (m *member) isReachable() bool { return m.IsRunning() && !m.machine.isCutOff }

func (r *request) isAnswered() bool { return !r.refusedAt.IsZero() || r.wait != infiniteWait }
