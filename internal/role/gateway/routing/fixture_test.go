package routing

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/claims"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// The scripted pipeline certifies a batch after certifyDelay and orders it after orderDelay, in a block that seals
// after sealDelay.
const (
	clusterCount, clusterSize = 40, 7
	regionCount               = 3
	regionDelay               = 40 * time.Millisecond
	blockInterval             = 50 * time.Millisecond
	certifyDelay              = 2 * regionDelay
	orderDelay                = 300 * time.Millisecond
	sealDelay                 = 300 * time.Millisecond
	submitInterval            = 2 * time.Millisecond
)

type behavior int

const (
	honest behavior = iota
	silent
	// dropping replies at once with a fingerprint and never has the batch ordered.
	dropping
	// substituting has a batch ordered that lacks the transactions, which is also the effect of a void.
	substituting
	// ignoring answers only probes.
	ignoring
	// refusing answers probes and refuses transactions.
	refusing
	// lackingCredit refuses with the shortest retry delay.
	lackingCredit
	// delaying has its batches ordered 2 s late.
	delaying
	// stalling is honest, but handles no request for stallDuration of every stallPeriod.
	stalling
)

const stallDuration, stallPeriod = 1200 * time.Millisecond, 3 * time.Second

// network connects routers to scripted collectors and a scripted chain, in three regions.
type network struct {
	*testing.T
	world      *simulation.World
	collectors []*simulation.Node
	behaviors  []behavior
	gateways   []*simulation.Node
	routers    []*Router
	isStalled  bool
	getRegion  func(peer.ID) int
	committee  *protocol.Committee
	// getServiceTime, if not nil, returns the time that a collector takes for each request with transactions.
	getServiceTime func(index int) time.Duration

	header    protocol.BlockHeader
	certified []protocol.Batch
	// transactions is indexed by the number in each transaction's bytes.
	transactions []*Transaction
	// copies holds the further copies of each of transactions. routeCopies, if not nil, sends those of a new one.
	copies      map[*Transaction][]*Transaction
	routeCopies func(original *Transaction, gatewayIndex int)
	waits       []time.Duration
	// The counts of batches, of their transactions, and of those from another region.
	batchCount, batchedCount, remoteCount int
	// refusedCount is the number of transactions in refused requests.
	refusedCount int
}

func getClusterRegion(id peer.ID) int {
	if id.Role == peer.Collector {
		return id.Index / clusterSize % regionCount
	}
	return id.Index % regionCount
}

// newNetwork gives each collector the behavior that getBehavior, if not nil, returns for its index.
func newNetwork(t *testing.T, gatewayCount int, getBehavior func(index int) behavior) *network {
	return newNetworkInRegions(t, gatewayCount, getBehavior, getClusterRegion)
}

func newNetworkInRegions(t *testing.T, gatewayCount int, getBehavior func(index int) behavior, getRegion func(peer.ID) int) *network {
	n := &network{T: t, getRegion: getRegion, copies: map[*Transaction][]*Transaction{}, behaviors: make([]behavior, clusterCount*clusterSize)}
	n.world = simulation.NewWorld(1, simulation.Options{Network: simulation.Network{Delay: time.Millisecond, Jitter: time.Millisecond}})
	n.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if getRegion(from) == getRegion(to) {
			return 0
		}
		return regionDelay
	})
	committee := &protocol.Committee{
		Genesis:  protocol.Genesis{Parameters: protocol.GetDefaultParameters(), Collectors: make([]protocol.Member, len(n.behaviors))},
		Clusters: make([][]int, clusterCount),
	}
	n.committee = committee
	for index := range n.behaviors {
		binary.BigEndian.PutUint64(committee.Collectors[index].NodeKey[:], uint64(index))
		committee.Collectors[index].Site = strconv.Itoa(getRegion(peer.ID{Role: peer.Collector, Index: index}))
		if getBehavior != nil {
			n.behaviors[index] = getBehavior(index)
		}
		committee.Clusters[index/clusterSize] = append(committee.Clusters[index/clusterSize], index)
		n.collectors = append(n.collectors, n.world.AddNode(peer.ID{Role: peer.Collector, Index: index}, func(env node.Env) error {
			claims.StartRegistry(env)
			var busyUntil time.Time
			node.Handle(env, func(sender peer.ID, request *protocol.SubmitRequest) {
				if n.getServiceTime == nil || len(request.Transactions) == 0 {
					n.handleRequest(env, sender, request)
					return
				}
				delay := max(busyUntil.Sub(env.Now()), 0) + n.getServiceTime(index)
				busyUntil = env.Now().Add(delay)
				env.After(delay, func() { n.handleRequest(env, sender, request) })
			}, peer.Gateway)
			return nil
		}))
	}
	for index := range gatewayCount {
		n.gateways = append(n.gateways, n.world.AddNode(peer.ID{Role: peer.Gateway, Index: index}, func(env node.Env) error {
			n.routers = append(n.routers, NewRouter(env, committee))
			return nil
		}))
	}
	n.finalizeBlock()
	n.world.RunFor(probeInterval / 2)
	return n
}

func (n *network) handleRequest(env node.Env, sender peer.ID, request *protocol.SubmitRequest) {
	reply := &protocol.SubmitReply{RequestID: request.RequestID}
	phase := (time.Duration(env.Now().UnixNano()) + time.Duration(env.Self().Index)*stallPeriod/47) % stallPeriod
	switch b := n.behaviors[env.Self().Index]; {
	case b == silent:
		return
	case b == stalling && phase < stallDuration:
		env.After(stallDuration-phase, func() { n.handleRequest(env, sender, request) })
		return
	case len(request.Transactions) == 0:
		env.Send(reply, sender)
	case b == ignoring:
	case b == lackingCredit:
		env.Send(&protocol.SubmitRefusal{RequestID: request.RequestID}, sender)
	case b == refusing:
		env.Send(&protocol.SubmitRefusal{RequestID: request.RequestID, RetryDelayMs: 250}, sender)
		n.refusedCount += len(request.Transactions)
	default:
		n.batchCount++
		n.batchedCount += len(request.Transactions)
		if n.getRegion(sender) != n.getRegion(env.Self()) {
			n.remoteCount += len(request.Transactions)
		}
		if b == substituting {
			request.Transactions = nil
		}
		batch := protocol.NewBatch(env.Self().Index, uint64(n.batchCount), request.Transactions)
		reply.Fingerprint = batch.Header.ComputeFingerprint()
		if b == dropping {
			env.Send(reply, sender)
			return
		}
		delay := orderDelay
		if b == delaying {
			delay += 2 * time.Second
		}
		env.After(certifyDelay, func() {
			env.Send(reply, sender)
			n.world.After(delay-certifyDelay, func() { n.certified = append(n.certified, batch) })
		})
	}
}

func (n *network) finalizeBlock() {
	n.world.After(blockInterval, n.finalizeBlock)
	if n.isStalled {
		return
	}
	transactions, block := protocol.ListTransactions(n.certified), &protocol.Block{}
	for _, batch := range n.certified {
		block.Payload.Batches = append(block.Payload.Batches, batch.Header)
	}
	n.header.Height++
	n.header.TimeMs = uint64(n.world.Now().UnixMilli())
	n.header.OrderedTransactions += uint64(len(transactions))
	block.Header, n.certified = n.header, nil
	for _, router := range n.routers {
		router.HandleBlock(block)
	}
	n.world.After(sealDelay, func() {
		for _, raw := range transactions {
			if transaction := n.transactions[binary.BigEndian.Uint64(raw)]; !transaction.isFinished {
				transaction.Finish()
				for _, other := range n.copies[transaction] {
					other.Finish()
				}
				n.waits = append(n.waits, n.world.Now().Sub(transaction.ArrivedAt))
			}
		}
		for _, router := range n.routers {
			router.HandleSealed(block)
		}
	})
}

func (n *network) makeTransaction() *Transaction {
	transaction := &Transaction{
		Raw: binary.BigEndian.AppendUint64(nil, uint64(len(n.transactions))), ArrivedAt: n.world.Now(), ShouldRetry: func() bool { return true },
	}
	transaction.ID, n.transactions = transaction.Raw.ComputeID(), append(n.transactions, transaction)
	return transaction
}

func (n *network) submitTransaction(router *Router) *Transaction {
	transaction := n.makeTransaction()
	router.Route(transaction)
	return transaction
}

// runLoad submits rate transactions per second through random gateways, waits until all are sealed,
// and returns the p99 of their waits in virtual time. The counts then describe this load only.
func (n *network) runLoad(rate int, duration time.Duration) time.Duration {
	n.Helper()
	n.waits, n.batchCount, n.batchedCount, n.remoteCount = nil, 0, 0, 0
	firstIndex := len(n.transactions)
	for range duration / submitInterval {
		for range time.Duration(rate) * submitInterval / time.Second {
			gatewayIndex := n.world.Random().IntN(len(n.routers))
			if transaction := n.submitTransaction(n.routers[gatewayIndex]); n.routeCopies != nil {
				n.routeCopies(transaction, gatewayIndex)
			}
		}
		n.world.RunFor(submitInterval)
	}
	count := len(n.transactions) - firstIndex
	if !n.world.RunUntil(func() bool { return len(n.waits) == count }, time.Minute) {
		n.Fatalf("%d transactions are sealed, expected %d", len(n.waits), count)
	}
	slices.Sort(n.waits)
	p99 := n.waits[count*99/100]
	n.Logf("transactions=%d batched=%d remote=%d batches=%d p99=%s max=%s", count, n.batchedCount, n.remoteCount, n.batchCount, p99, n.waits[count-1])
	return p99
}
