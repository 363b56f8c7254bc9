package simulation_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

type note struct{ Data []byte }

func (n *note) Code(c *wire.Codec)   { c.Bytes(&n.Data, 4) }
func (*note) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 1, MaxBytes: 8} }

var ids = peer.ListIDs(peer.Consensus, 8)

// recorder is a node that counts its messages and has one store.
type recorder struct {
	*simulation.Node
	receivedCount int
	store         storage.Store
}

func addRecorder(world *simulation.World, id peer.ID) *recorder {
	r := &recorder{}
	r.Node = world.AddNode(id, func(env node.Env) (err error) {
		node.Handle(env, func(peer.ID, *note) { r.receivedCount++ }, peer.Consensus)
		env.Connect(ids...)
		r.store, err = env.OpenStore("test", storage.Small)
		return err
	})
	return r
}

func (r *recorder) persistKey(key byte, durable func()) {
	var batch storage.Batch
	batch.Set([]byte{key}, nil)
	r.Env().Persist(r.store, &batch, durable)
}

func (r *recorder) hasKey(key byte) bool {
	_, found, _ := r.store.Get([]byte{key})
	return found
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func runGossip(seed uint64, duration time.Duration) *simulation.World {
	world := simulation.NewWorld(seed, simulation.Options{Network: simulation.Network{
		Delay: time.Millisecond, Jitter: time.Millisecond, LossRate: 0.1, DuplicationRate: 0.1, ReorderRate: 0.1}})
	for _, id := range ids {
		r := addRecorder(world, id)
		env := r.Env()
		node.Repeat(env, 10*time.Millisecond, func() {
			data := []byte{byte(env.Random().Uint32())}
			env.Go(func() {}, func() { r.persistKey(data[0], func() { env.Send(&note{data}, ids...) }) })
		})
	}
	world.RunFor(duration)
	return world
}

func TestSeedDeterminesTrace(t *testing.T) {
	expected := runGossip(1, time.Second).TraceHash()
	requireEqual(t, "TraceHash", runGossip(1, time.Second).TraceHash(), expected)
	requireEqual(t, "another seed's equality", runGossip(2, time.Second).TraceHash() == expected, false)
}

func TestAdmissionAndTwins(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	sender, first, twin := addRecorder(world, ids[0]), addRecorder(world, ids[1]), addRecorder(world, ids[1])
	observedCount := 0
	world.AddObserver(func(_, _ peer.ID, _ node.Message) { observedCount++ })
	world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return len(message.(*note).Data) != 2 })
	for _, length := range []int{1, 2, 5, 9} { // Valid, filtered, malformed, too large.
		sender.Env().Send(&note{make([]byte, length)}, ids[1])
	}
	world.AddNode(peer.ID{Role: peer.Verifier}, nil).Env().Send(&note{}, ids[1])
	world.RunFor(time.Second)
	requireEqual(t, "counts", [3]int{first.receivedCount, twin.receivedCount, observedCount}, [3]int{1, 1, 5})
}

func TestPartitionPauseAndCrash(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	first, second := addRecorder(world, ids[0]), addRecorder(world, ids[1])
	exchangeMessages := func(expectedCounts [2]int, expectedUp bool) {
		t.Helper()
		first.Env().Send(&note{}, ids[1])
		second.Env().Send(&note{}, ids[0])
		world.RunFor(time.Second)
		requireEqual(t, "counts", [2]int{first.receivedCount, second.receivedCount}, expectedCounts)
		requireEqual(t, "Link.Up", first.Env().GetLink(ids[1]).Up, expectedUp)
	}
	world.PartitionOneWay([]*simulation.Node{first.Node}, []*simulation.Node{second.Node})
	exchangeMessages([2]int{1, 0}, false)
	first.Isolate()
	exchangeMessages([2]int{1, 0}, false)
	world.Heal()
	second.Pause()
	exchangeMessages([2]int{2, 0}, false)
	second.Resume()
	exchangeMessages([2]int{3, 2}, true)
	second.Crash()
	exchangeMessages([2]int{3, 2}, false)
	second.Restart()
	exchangeMessages([2]int{4, 3}, true)
}

func TestCrashLosesOnlyUnconfirmedWrites(t *testing.T) {
	lossCount := 0
	for seed := range uint64(50) {
		world := simulation.NewWorld(seed, simulation.Options{})
		r := addRecorder(world, ids[0])
		var confirmed []byte
		for key := range byte(10) {
			r.persistKey(key, func() { confirmed = append(confirmed, key) })
			world.RunFor(500 * time.Microsecond)
		}
		r.Restart()
		world.RunFor(time.Second)
		requireEqual(t, "callbacks in order", slices.IsSorted(confirmed), true)
		for _, key := range confirmed {
			requireEqual(t, "presence of a confirmed key", r.hasKey(key), true)
		}
		if !r.hasKey(9) {
			lossCount++
		}
	}
	requireEqual(t, "occurrence of a loss", lossCount > 0, true)
}

func TestOldEmptyAndFullDisk(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	r := addRecorder(world, ids[0])
	r.persistKey(1, nil)
	saved := r.SaveDisk()
	r.persistKey(2, nil)
	world.RunFor(time.Second)
	r.RestoreDisk(saved)
	r.Restart()
	requireEqual(t, "keys on the old disk", [2]bool{r.hasKey(1), r.hasKey(2)}, [2]bool{true, false})
	r.RestartWithEmptyDisk()
	requireEqual(t, "key on the empty disk", r.hasKey(1), false)
	r.persistKey(3, func() { t.Error("a failed sync was confirmed") })
	r.SetDiskFull(true)
	world.RunFor(time.Second)
	requireEqual(t, "failure with ErrDiskFull", errors.Is(world.Err(), simulation.ErrDiskFull) && !r.IsRunning(), true)
}

func TestTimersAndClockSkew(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	n, startedAt, fired := world.AddNode(ids[0], nil), world.Now(), false
	n.SetClockSkew(time.Hour)
	n.Env().After(time.Second, func() { t.Error("a cancelled timer fired") })()
	n.Env().After(2*time.Second, func() { fired = true })
	requireEqual(t, "first RunUntil", world.RunUntil(func() bool { return fired }, time.Second), false)
	requireEqual(t, "second RunUntil", world.RunUntil(func() bool { return fired }, time.Minute), true)
	requireEqual(t, "node's elapsed time", n.Env().Now().Sub(startedAt), time.Hour+2*time.Second)
}

// BenchmarkGossip simulates 6,400 messages and 800 synced writes per iteration.
func BenchmarkGossip(b *testing.B) {
	for b.Loop() {
		runGossip(1, time.Second)
	}
}

// The race detector is what checks the concurrent reads.
func TestClockIsReadableFromOtherGoroutines(t *testing.T) {
	world := simulation.NewWorld(1, simulation.Options{})
	n := world.AddNode(peer.ID{}, nil)
	env, endTime, done := n.Env(), world.Now().Add(time.Hour), make(chan struct{})
	go func() {
		defer close(done)
		for env.Now().Before(endTime) {
			runtime.Gosched()
		}
	}()
	n.SetClockSkew(time.Minute)
	world.RunFor(time.Hour)
	<-done
	requireEqual(t, "node's time after the end", env.Now().Sub(endTime), time.Minute)
}
