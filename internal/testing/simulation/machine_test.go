package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/wire"
)

func TestThreadsShareCoresAtTheCurrentSpeed(t *testing.T) {
	world := NewWorld(1, Options{})
	machine := world.NewMachine(4, &Costs{})
	var endTimes []time.Duration
	recordEnd := func() { endTimes = append(endTimes, world.elapsed.load().Round(time.Millisecond)) }
	// Each job has 2 cores until the first ends. The second then has 40 ms of work left at 30 ms.
	machine.runJob(40*time.Millisecond, 4, recordEnd)
	machine.runJob(120*time.Millisecond, 4, recordEnd)
	world.After(30*time.Millisecond, func() { machine.SetSpeed(0.25) })
	world.RunFor(time.Second)
	if expected := []time.Duration{20 * time.Millisecond, 70 * time.Millisecond}; !slices.Equal(endTimes, expected) {
		t.Fatalf("the jobs ended at %v, expected %v", endTimes, expected)
	}
}

func TestOnlyBulkMessagesQueueBehindBulkMessages(t *testing.T) {
	machine := NewWorld(1, Options{}).NewMachine(4, &Costs{MachineBitsPerSecond: 8e6, ConnectionBitsPerSecond: 8e9})
	bulk := &packet{spec: wire.MessageSpec{Bulk: true}, byteCount: 10_000}
	var delays []time.Duration
	for _, sent := range []*packet{bulk, bulk, {byteCount: 1000}} {
		delays = append(delays, machine.reserveEgress(sent).Round(time.Millisecond))
	}
	if expected := []time.Duration{10 * time.Millisecond, 20 * time.Millisecond, time.Millisecond}; !slices.Equal(delays, expected) {
		t.Fatalf("the delays are %v, expected %v", delays, expected)
	}
}
