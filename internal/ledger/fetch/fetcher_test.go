package fetch_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

const oneWayDelay, testTimeout = 20 * time.Millisecond, 120 * time.Millisecond

// objectName determines the data of an object.
type objectName struct{ seed, size int }

func (n *objectName) Code(c *wire.Codec) {
	wire.Uint(c, &n.seed)
	wire.Uint(c, &n.size)
}

func (n *objectName) makeData() []byte {
	data := make([]byte, n.size)
	_, _ = rand.NewChaCha8([32]byte{byte(n.seed), byte(n.seed >> 8)}).Read(data)
	return data
}

// network has one fetcher, and executors that serve every objectName.
type network struct {
	*testing.T
	world     *simulation.World
	env       node.Env
	fetcher   *fetch.Fetcher
	ids       []peer.ID
	executors []*simulation.Node
	// load replaces the honest answer unless it is nil.
	load                      func(sourceIndex int, name *objectName, done func(fetch.Result))
	loadCount, deliveredCount int
	sentBytes                 int
}

func newNetwork(t *testing.T, seed uint64, executorCount int) *network {
	n := &network{T: t, ids: peer.ListIDs(peer.Executor, executorCount)}
	n.world = simulation.NewWorld(seed, simulation.Options{Network: simulation.Network{Delay: oneWayDelay}})
	for index, id := range n.ids {
		n.executors = append(n.executors, n.world.AddNode(id, func(env node.Env) error {
			fetchtest.Serve(env, fetch.NewServer(env), fetch.Part, func(name *objectName, done func(fetch.Result)) {
				if n.loadCount++; n.load != nil {
					n.load(index, name, done)
				} else {
					done(fetch.Result{Data: name.makeData()})
				}
			})
			return nil
		}))
	}
	n.env = n.world.AddNode(peer.ID{Role: peer.Gateway}, nil).Env()
	n.env.Connect(n.ids...)
	n.fetcher = fetch.NewFetcher(n.env)
	n.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		if fragment, isFragment := message.(*fetch.Fragment); isFragment {
			n.sentBytes += len(fragment.Data)
		}
	})
	return n
}

// limitBandwidth makes all bulk messages share one queue that carries bytesPerSecond.
func (n *network) limitBandwidth(bytesPerSecond int) {
	var delay time.Duration
	var idleAt time.Time
	n.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		if now := n.world.Now(); message.Spec().Bulk {
			delay = max(idleAt.Sub(now), 0) + time.Duration(len(wire.Encode(message)))*time.Second/time.Duration(bytesPerSecond)
			idleAt = now.Add(delay)
		}
	})
	n.world.SetLinkDelay(func(_, _ peer.ID) (messageDelay time.Duration) {
		messageDelay, delay = delay, 0
		return messageDelay
	})
}

func (n *network) startJob(name objectName) *fetch.Job {
	return fetch.Start(n.fetcher, fetch.Spec{
		Kind: fetch.Part, ListSources: func() []peer.ID { return n.ids }, GetName: fetch.UseName(&name),
		ExpectedBytes: 256 << 10, MaxBytes: 8 << 20, Timeout: testTimeout,
	}, func(_, data []byte) (struct{}, error) {
		if !bytes.Equal(data, name.makeData()) {
			return struct{}{}, errors.New("false data")
		}
		return struct{}{}, nil
	}, func(peer.ID, struct{}) { n.deliveredCount++ })
}

// waitForDeliveries returns the time until deliveredCount is expectedCount.
func (n *network) waitForDeliveries(expectedCount int, timeout time.Duration) time.Duration {
	n.Helper()
	startedAt := n.world.Now()
	require.True(n, n.world.RunUntil(func() bool { return n.deliveredCount == expectedCount }, timeout),
		"deliveredCount=%d after %s, expected %d; error: %v", n.deliveredCount, timeout, expectedCount, n.world.Err())
	return n.world.Now().Sub(startedAt)
}

func TestObjectOfTheExpectedSizeTakesOneRoundTrip(t *testing.T) {
	n := newNetwork(t, 1, 4)
	for index, size := range []int{1, fetch.FragmentBytes, fetch.FragmentBytes + 1, 256 << 10} {
		n.startJob(objectName{size: size})
		n.waitForDeliveries(index+1, 3*oneWayDelay)
	}
	require.Equal(t, 4, n.loadCount)
}

func TestLargeObjectIsLoadedAndSentOnceOnAnyLink(t *testing.T) {
	const size = 3<<20 + 5
	for _, bytesPerSecond := range []int{1_000, 30_000, 1 << 20, 1 << 30} {
		n := newNetwork(t, 1, 1)
		n.limitBandwidth(bytesPerSecond)
		n.startJob(objectName{size: size})
		n.waitForDeliveries(1, time.Second+time.Duration(1.1*size/float64(bytesPerSecond))*time.Second)
		require.Equal(t, size, n.sentBytes, "bytesPerSecond=%d", bytesPerSecond)
		if bytesPerSecond > 1_000 {
			require.Equal(t, 1, n.loadCount)
		}
	}
}

func TestBacklogOnASlowLinkIsRarelyFetchedTwice(t *testing.T) {
	const jobCount, size = 400, 50_000
	for _, executorCount := range []int{3, 10} {
		for _, bytesPerSecond := range []int{10_000, 100_000, 1_000_000, 100_000_000} {
			t.Run(fmt.Sprint(executorCount, bytesPerSecond), func(t *testing.T) {
				n := newNetwork(t, 1, executorCount)
				n.limitBandwidth(bytesPerSecond)
				startedAt := n.world.Now()
				for seed := range jobCount {
					job := n.startJob(objectName{seed, size})
					require.True(t, n.world.RunUntil(func() bool { return !job.IsWaiting() }, time.Hour))
				}
				n.waitForDeliveries(jobCount, time.Hour)
				require.Less(t, n.world.Now().Sub(startedAt).Seconds(), 1+1.2*jobCount*size/float64(bytesPerSecond))
				require.Less(t, float64(n.sentBytes)/(jobCount*size), 1.2)
			})
		}
	}
}

func TestTransfersSurviveLossDuplicationAndRestarts(t *testing.T) {
	for seed := range uint64(10) {
		n := newNetwork(t, seed, 1+int(seed%3))
		n.world.SetNetwork(simulation.Network{Delay: oneWayDelay, Jitter: oneWayDelay, LossRate: 0.2, DuplicationRate: 0.1, ReorderRate: 0.1})
		for index := range 10 {
			n.startJob(objectName{index, 1 + n.world.Random().IntN(1<<20)})
			n.world.RunFor(50 * time.Millisecond)
		}
		n.executors[0].Restart()
		n.waitForDeliveries(10, time.Minute)
		for _, id := range n.ids {
			require.False(t, n.fetcher.IsBanned(fetch.Part, id), "seed=%d", seed)
		}
	}
}

func TestObjectThatChangesDuringATransferBansNobody(t *testing.T) {
	for _, sizeChange := range []int{0, 100, 1 << 20} {
		n := newNetwork(t, 1, 1)
		n.load = func(_ int, name *objectName, done func(fetch.Result)) {
			done(fetch.Result{Data: (&objectName{name.seed + 1, name.size + sizeChange}).makeData()})
		}
		n.startJob(objectName{size: 200_000})
		n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			fragment, isFragment := message.(*fetch.Fragment)
			return !isFragment || fragment.Offset == 0
		})
		n.world.RunFor(5 * oneWayDelay)
		n.load = nil
		n.executors[0].Restart()
		n.world.SetFilter(nil)
		n.waitForDeliveries(1, 2*time.Second)
	}
}

func TestFaultySourcesEachCostOneTimeout(t *testing.T) {
	for name, load := range map[string]func(done func(fetch.Result)){
		"silent":    func(func(fetch.Result)) {},
		"absent":    func(done func(fetch.Result)) { done(fetch.Result{}) },
		"busy":      func(done func(fetch.Result)) { done(fetch.Result{IsBusy: true}) },
		"false":     func(done func(fetch.Result)) { done(fetch.Result{Data: []byte("false")}) },
		"too large": func(done func(fetch.Result)) { done(fetch.Result{Data: make([]byte, 8<<20+1)}) },
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetwork(t, 1, 4)
			n.load = func(sourceIndex int, name *objectName, done func(fetch.Result)) {
				if sourceIndex < 3 {
					load(done)
				} else {
					done(fetch.Result{Data: name.makeData()})
				}
			}
			n.startJob(objectName{size: 1000})
			n.waitForDeliveries(1, 3*(testTimeout+4*oneWayDelay)+3*oneWayDelay)
			require.Equal(t, name == "false" || name == "too large", n.fetcher.IsBanned(fetch.Part, n.ids[0]))
			require.False(t, n.fetcher.IsBanned(fetch.Blocks, n.ids[0]))
		})
	}
}

func TestCancelledJobDeliversNothingAndEndsItsTraffic(t *testing.T) {
	n := newNetwork(t, 1, 2)
	n.load = func(int, *objectName, func(fetch.Result)) {}
	job := n.startJob(objectName{size: 1000})
	n.world.RunFor(time.Second)
	job.Cancel()
	n.load = nil
	n.startJob(objectName{size: 4 << 20}).Cancel()
	n.world.RunFor(2 * time.Second)
	n.world.AddObserver(func(_, _ peer.ID, message node.Message) { t.Errorf("%T after the cancellation", message) })
	n.world.RunFor(time.Minute)
	require.Zero(t, n.deliveredCount)
	require.LessOrEqual(t, n.sentBytes, 256<<10)
}

func TestFloodOfUnfinishedTransfersEvictsNoOtherObject(t *testing.T) {
	n := newNetwork(t, 1, 2)
	n.ids = n.ids[:1]
	n.limitBandwidth(100_000)
	n.startJob(objectName{seed: 1, size: 2 << 20})
	n.world.RunFor(time.Second)
	n.load = func(_ int, name *objectName, done func(fetch.Result)) {
		require.Zero(t, name.seed, "the object of the honest peer is loaded again")
		done(fetch.Result{Data: make([]byte, name.size)})
	}
	for id := range uint64(100) {
		n.executors[1].Env().Send(&fetch.Request{ID: id, Kind: fetch.Part, Name: wire.Encode(&objectName{size: 2 << 20}), Length: 1}, n.ids[0])
	}
	n.waitForDeliveries(1, time.Minute)
}

func TestUnrequestedProbeRepliesCauseNoRequests(t *testing.T) {
	n := newNetwork(t, 1, 1)
	n.load = func(int, *objectName, func(fetch.Result)) {}
	requestCount := 0
	node.Handle(n.executors[0].Env(), func(sender peer.ID, request *fetch.Request) {
		requestCount++
		n.executors[0].Env().Send(&fetch.ProbeReply{Probe: fetch.Probe{ID: request.ID, RequestCount: requestCount}}, sender)
	}, peer.Gateway)
	n.startJob(objectName{size: 1000})
	n.world.RunFor(400 * time.Millisecond)
	require.Equal(t, 1, requestCount)
}
