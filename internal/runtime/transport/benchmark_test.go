package transport

import (
	"runtime"
	"testing"
)

func BenchmarkRoundTrip(b *testing.B) {
	first, second := startPair(b)
	message := &testMessage{controlSpec, make([]byte, 150)}
	for b.Loop() {
		first.Send(message, secondID)
		second.receive(b)
		second.Send(message, firstID)
		first.receive(b)
	}
}

func BenchmarkBulkStream(b *testing.B) {
	const windowCount = 32
	first, second := startPair(b)
	message := &testMessage{bulkSpec, make([]byte, 128*kibibyte)}
	b.SetBytes(int64(len(message.data)))
	for range windowCount {
		first.Send(message, secondID)
	}
	for b.Loop() {
		first.Send(message, secondID)
		second.receive(b)
	}
}

// BenchmarkConnect measures 64 sequential handshakes with one message each, and the memory of each idle end.
func BenchmarkConnect(b *testing.B) {
	const connectionCount = 64
	getMemoryBytes := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc + stats.StackInuse)
	}
	for b.Loop() {
		b.StopTimer()
		var nodes []*testNode
		for _, config := range makeConfigs(b, connectionCount+1) {
			nodes = append(nodes, startNode(b, config))
		}
		before := getMemoryBytes()
		b.StartTimer()
		for _, n := range nodes[1:] {
			n.sendText(controlSpec, "", firstID)
			nodes[0].receive(b)
		}
		b.StopTimer()
		b.ReportMetric((getMemoryBytes()-before)/(2*connectionCount*kibibyte), "KiB/end")
		for _, n := range nodes {
			n.stop()
		}
		b.StartTimer()
	}
}
