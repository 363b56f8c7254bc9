package routing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// sealCopies shows every router a sealed block of 1,000 transactions, of which copyCount are copies.
func (n *network) sealCopies(copyCount int) {
	outcomes := make([]protocol.Outcome, 1000)
	for index := range copyCount {
		outcomes[index].Reason = protocol.CodeNonceUsed
	}
	for _, router := range n.routers {
		router.RecordOutcomes([]protocol.ChunkEffects{{Outcomes: outcomes}})
	}
}

// countHomes sends a transaction of each of 100 accounts through every router. It requires that all routers select
// the same home, and returns the number of distinct homes.
func (n *network) countHomes() int {
	n.Helper()
	accounts, homes, distinct := map[string]uint64{}, map[uint64]peer.ID{}, map[peer.ID]bool{}
	n.world.AddObserver(func(_, to peer.ID, message node.Message) {
		request, isRequest := message.(*protocol.SubmitRequest)
		if !isRequest || !request.IsHome {
			return
		}
		for _, raw := range request.Transactions {
			if account, found := accounts[string(raw)]; found {
				if home, hasHome := homes[account]; hasHome && home != to {
					n.Errorf("account %d has the homes %s and %s, expected one", account, home, to)
				}
				homes[account], distinct[to] = to, true
			}
		}
	})
	for _, router := range n.routers {
		for account := range uint64(100) {
			transaction := n.makeTransaction()
			transaction.Account, accounts[string(transaction.Raw)] = account, account
			router.Route(transaction)
		}
	}
	n.world.RunFor(time.Second)
	return len(distinct)
}

func TestHomeRoutingFollowsTheShareOfCopies(t *testing.T) {
	n := newNetwork(t, 3, nil)
	if n.sealCopies(150); n.countHomes() != 0 {
		t.Error("a share of 15% started home routing")
	}
	n.sealCopies(350)
	if count := n.countHomes(); count != maxHomeCount {
		t.Errorf("%d homes after a share of 25%%, expected %d", count, maxHomeCount)
	}
	if n.world.RunFor(homeDuration); n.countHomes() != 0 {
		t.Errorf("home routing continues %s after the last copies", homeDuration)
	}
}

func TestGatewaysAgreeOnTheSuccessorOfAFailedHome(t *testing.T) {
	n := newNetwork(t, 3, nil)
	n.collectors[0].Crash()
	n.behaviors[n.routers[0].pool.homes[1].id.Index] = silent
	n.world.RunFor(3 * probeInterval)
	n.sealCopies(500)
	if count := n.countHomes(); count != maxHomeCount || len(n.waits) != len(n.transactions) {
		t.Errorf("%d homes sealed %d of %d transactions, expected %d and all", count, len(n.waits), len(n.transactions), maxHomeCount)
	}
}

func TestFaultyHomesCostOnlyFailovers(t *testing.T) {
	for b := silent; b <= delaying; b++ {
		n := newNetwork(t, 3, nil)
		for index := range maxHomeCount {
			n.behaviors[n.routers[0].pool.homes[index].id.Index] = b
		}
		n.sealCopies(500)
		if p99 := n.runLoad(3000, homeDuration); p99 > 4*time.Second {
			t.Errorf("behavior %d: p99=%s, expected at most 4s", b, p99)
		}
	}
}

func TestShortRefusalIsRetriedAtTheHomeAndALastingOneElsewhere(t *testing.T) {
	for refusalCount, isHomeExpected := range map[int]bool{maxHomeRetries: true, maxHomeRetries + 1: false} {
		n := newNetwork(t, 1, nil)
		home, recipients := n.routers[0].pool.homes[0].id, []peer.ID{}
		n.behaviors[home.Index] = lackingCredit
		n.world.AddObserver(func(_, to peer.ID, message node.Message) {
			if request, isRequest := message.(*protocol.SubmitRequest); isRequest && len(request.Transactions) > 0 {
				if recipients = append(recipients, to); len(recipients) > refusalCount {
					clear(n.behaviors)
				}
			}
		})
		n.sealCopies(500)
		n.submitTransaction(n.routers[0])
		if n.world.RunFor(2 * time.Second); len(n.waits) != 1 || len(recipients) != refusalCount+1 || (recipients[refusalCount] == home) != isHomeExpected {
			t.Errorf("%d refusals by %s led to requests to %v, expected one more with isHome=%t", refusalCount, home, recipients, isHomeExpected)
		}
	}
}

func TestUnrequestedRefusalsDoNotHoldATransactionAtItsHome(t *testing.T) {
	n := newNetwork(t, 1, nil)
	env := n.collectors[n.routers[0].pool.homes[0].id.Index].Env()
	node.Repeat(env, protocol.MinRetryDelay/2, func() { env.Send(&protocol.SubmitRefusal{}, n.gateways[0].ID()) })
	n.world.RunFor(probeInterval)
	n.sealCopies(500)
	n.submitTransaction(n.routers[0])
	if n.world.RunFor(time.Minute); len(n.waits) != 1 || n.waits[0] > 2*time.Second {
		t.Fatalf("waits=%v, expected one sealed transaction within 2s", n.waits)
	}
}
