package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// startBots gives each further transaction a copy at 0 to 5 other gateways, which takes remoteDelay to another region.
func (n *network) startBots(remoteDelay time.Duration) {
	n.routeCopies = func(original *Transaction, gatewayIndex int) {
		for offset := range n.world.Random().IntN(len(n.routers)) {
			index, delay := (gatewayIndex+1+offset)%len(n.routers), remoteDelay
			if index%regionCount == gatewayIndex%regionCount {
				delay = 0
			}
			n.world.After(delay, func() { n.routeCopy(original, index) })
		}
	}
}

func (n *network) routeCopy(original *Transaction, gatewayIndex int) {
	other := &Transaction{Raw: original.Raw, ID: original.ID, ArrivedAt: n.world.Now(), ShouldRetry: original.ShouldRetry}
	n.copies[original] = append(n.copies[original], other)
	n.routers[gatewayIndex].Route(other)
}

// sendClaim registers a claim of transaction that precedes any later Route, for a gateway that will not route it.
func (n *network) sendClaim(gatewayIndex int, transaction *Transaction) {
	claim := protocol.MakeClaim(transaction.ID, uint64(n.world.Now().UnixNano()))
	n.gateways[gatewayIndex].Env().Send(&protocol.ClaimRequest{Claims: []protocol.Claim{claim}}, n.routers[0].claims.registrars.listAt(n.header.Height)...)
}

func TestCopiesDieFromTheFirstSecond(t *testing.T) {
	for _, remoteDelay := range []time.Duration{0, regionDelay} {
		t.Run(fmt.Sprint("remoteDelay=", remoteDelay), func(t *testing.T) {
			n := newNetwork(t, 6, nil)
			expected := n.runLoad(10_000, time.Second)
			n.startBots(remoteDelay)
			require.LessOrEqual(t, n.runLoad(10_000, time.Second), expected*115/100)
			require.LessOrEqual(t, n.batchedCount, len(n.waits)*110/100)
			n.routeCopies = nil
			n.runLoad(10_000, 2*time.Second)
			for _, router := range n.routers {
				require.Zero(t, router.claims.hold.duration)
				require.Empty(t, slices.Concat(router.claims.held, router.claims.trials, router.claims.overdue))
			}
		})
	}
}

func TestHoldOutlastsAPauseAndCoversTheNextBurst(t *testing.T) {
	n := newNetwork(t, 6, nil)
	n.startBots(0)
	n.runLoad(3000, time.Second)
	n.world.RunFor(2 * time.Second)
	n.runLoad(500_000, 4*submitInterval)
	require.LessOrEqual(t, n.batchedCount, len(n.waits)*110/100)
}

func TestCopiesDieDespiteSilentRegistrarsAndSkewedClocks(t *testing.T) {
	n := newNetwork(t, 6, nil)
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		_, isNotice := message.(*protocol.ClaimNotice)
		return !isNotice || n.getRegion(from) != 0
	})
	n.gateways[1].SetClockSkew(-30 * time.Millisecond)
	n.gateways[2].SetClockSkew(20 * time.Millisecond)
	n.startBots(0)
	require.LessOrEqual(t, n.runLoad(5000, 4*time.Second), normalWait+2*regionDelay)
	require.LessOrEqual(t, n.batchedCount, len(n.waits)*110/100)
}

func TestRegistrarsCoverEverySiteAndAllTakeTurns(t *testing.T) {
	committee := &protocol.Committee{Genesis: protocol.Genesis{Collectors: make([]protocol.Member, clusterCount*clusterSize)}}
	for index := range committee.Collectors {
		committee.Collectors[index].Site = fmt.Sprint(index * index % 11 % regionCount)
	}
	order, used := makeRegistrarOrder(committee), map[peer.ID]bool{}
	for turn := range uint64(2 * len(order)) {
		sites := map[string]bool{}
		for _, id := range order.listAt(turn * registrarHeights) {
			sites[committee.Collectors[id.Index].Site], used[id] = true, true
		}
		require.Len(t, sites, regionCount)
	}
	require.Len(t, used, len(order))
}

func TestRegistrarCannotForgeOrBackdateAClaim(t *testing.T) {
	n := newNetwork(t, 1, nil)
	expected := n.runLoad(3000, time.Second)
	n.world.AddObserver(func(from, to peer.ID, message node.Message) {
		if request, isRequest := message.(*protocol.ClaimRequest); isRequest {
			backdated := slices.Clone(request.Claims)
			for index := range backdated {
				backdated[index].TimeNs--
			}
			n.world.After(0, func() {
				n.collectors[to.Index].Env().Send(&protocol.ClaimNotice{Claims: slices.Concat(request.Claims, backdated)}, from)
			})
		}
	})
	require.LessOrEqual(t, n.runLoad(3000, time.Second), expected+blockInterval)
	require.Empty(t, n.routers[0].claims.deferred)
}

func TestWithheldTransactionCostsOneTimeout(t *testing.T) {
	n := newNetwork(t, 2, nil)
	n.runLoad(1000, time.Second)
	n.waits = nil
	transaction := n.makeTransaction()
	node.Repeat(n.gateways[1].Env(), blockInterval, func() { n.sendClaim(1, transaction) })
	n.world.RunFor(4 * blockInterval)
	// The first transaction makes the second one wait for the pacer.
	n.submitTransaction(n.routers[0])
	n.routers[0].Route(transaction)
	n.world.RunFor(blockInterval)
	require.True(t, transaction.isDeferred)
	require.True(t, n.world.RunUntil(func() bool { return transaction.isFinished }, 5*normalWait/2))
}

func TestFinishedTransactionIsNotDeferred(t *testing.T) {
	n := newNetwork(t, 2, nil)
	transaction := n.makeTransaction()
	transaction.OnDeferred = func() { t.Error("OnDeferred was called after Finish") }
	n.sendClaim(1, transaction)
	n.world.RunFor(4 * blockInterval)
	n.submitTransaction(n.routers[0])
	n.routers[0].Route(transaction)
	transaction.Finish()
	n.world.RunFor(4 * blockInterval)
	require.True(t, transaction.isCopy)
}

// Admission queues of unequal lengths can delay a copy until just before the seal.
func TestLateCopiesDie(t *testing.T) {
	n := newNetwork(t, 6, nil)
	n.startBots(orderDelay + sealDelay - blockInterval)
	n.runLoad(5000, 2*time.Second)
	require.LessOrEqual(t, n.batchedCount, len(n.waits)*110/100)
}

func TestClaimOfASkippedAttemptDoesNotDeferTheNext(t *testing.T) {
	n := newNetwork(t, 2, nil)
	transaction := n.makeTransaction()
	n.sendClaim(1, transaction)
	n.world.RunFor(4 * blockInterval)
	n.submitTransaction(n.routers[0])
	transaction.ID = protocol.MakeAttemptID(transaction.ID, n.header.Height)
	n.routers[0].Route(transaction)
	require.True(t, n.world.RunUntil(func() bool { return transaction.isFinished }, normalWait))
}

func TestStallReleasesNoCopies(t *testing.T) {
	n := newNetwork(t, 6, nil)
	n.startBots(0)
	n.world.After(time.Second, func() { n.isStalled = true })
	n.world.After(4*time.Second, func() { n.isStalled = false })
	n.runLoad(3000, 6*time.Second)
	require.LessOrEqual(t, n.batchedCount, len(n.waits)*110/100)
}

func TestCopiesSurviveFaultyAuthors(t *testing.T) {
	for b := silent; b <= delaying; b++ {
		n := newNetwork(t, 6, func(index int) behavior {
			if index/clusterSize/regionCount%3 == 0 {
				return b
			}
			return honest
		})
		n.startBots(0)
		require.LessOrEqual(t, n.runLoad(3000, 5*time.Second), 4*time.Second, "behavior %d", b)
	}
}

// forgeLateNotices makes each author of the first gateway for which isFaulty holds backdate a claim of every transaction that
// it gets. The notices arrive just within the longest hold.
func (n *network) forgeLateNotices(isFaulty func(peer.ID) bool) {
	router := n.routers[0]
	n.world.AddObserver(func(from, to peer.ID, message node.Message) {
		request, isRequest := message.(*protocol.SubmitRequest)
		if !isRequest || from.Index != 0 || !isFaulty(to) || len(request.Transactions) == 0 {
			return
		}
		notice := new(protocol.ClaimNotice)
		for _, raw := range request.Transactions {
			notice.Claims = append(notice.Claims, protocol.MakeClaim(raw.ComputeID(), 1))
		}
		delay := max(router.claims.hold.getMaxHold()*7/8-router.claims.hold.duration-router.pacer.minInterval, 0)
		n.world.After(delay, func() { n.collectors[to.Index].Env().Send(notice, from) })
	})
}

func TestFaultyAuthorDoesNotLengthenTheHold(t *testing.T) {
	for _, areAllFaulty := range []bool{false, true} {
		n := newNetwork(t, 1, nil)
		expected := n.runLoad(10_000, time.Second)
		router := n.routers[0]
		faulty := router.pool.pickAuthor(suspicion{}).id
		n.forgeLateNotices(func(id peer.ID) bool { return areAllFaulty || id == faulty })
		require.LessOrEqual(t, n.runLoad(10_000, 3*time.Second), expected+router.pacer.minInterval, "areAllFaulty=%t", areAllFaulty)
		require.Positive(t, router.claims.hold.trialDuration)
		require.Zero(t, router.claims.hold.duration)
	}
}

func TestFalseNoticesDoNotLengthenTheHoldOfRealCopies(t *testing.T) {
	n := newNetwork(t, 6, nil)
	n.startBots(0)
	expected := n.runLoad(10_000, 2*time.Second)
	n.forgeLateNotices(func(peer.ID) bool { return true })
	require.LessOrEqual(t, n.runLoad(10_000, 3*time.Second), expected+n.routers[0].pacer.minInterval)
}

// With one gateway in each region, no notice precedes the request of a transaction that is not held.
func TestTrialsProveSimultaneousCopiesInOtherRegions(t *testing.T) {
	for _, hasFalseNotices := range []bool{false, true} {
		n := newNetwork(t, regionCount, nil)
		if hasFalseNotices {
			n.forgeLateNotices(func(peer.ID) bool { return true })
		}
		n.runLoad(10_000, time.Second)
		n.startBots(0)
		n.runLoad(10_000, 2*time.Second)
		require.LessOrEqual(t, n.batchedCount, len(n.waits)*115/100, "hasFalseNotices=%t", hasFalseNotices)
	}
}
