//go:build linux

package backoffice

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

var (
	benchmarkAccountCount = flag.Uint64("accounts", 1_000_000, "the genesis accounts of a benchmark, each with an item")
	benchmarkEventCount   = flag.Int("events", 1_000_000, "the events of one iteration of a benchmark")
)

// benchmarkBlockEvents is the size of a block at 25,000 tx/s and 50 ms.
const benchmarkBlockEvents = 1250

// workload has the mix of `remint load`. Its players are uniform, so a batch rarely combines two writes of one account.
type workload struct {
	*network
	random         *rand.Rand
	hotDropPercent int
	// nextSerial is the first item of drop 0 that has not been listed, and listedSerials can be bought.
	nextSerial    uint64
	listedSerials []uint64
}

func newWorkload(b *testing.B, hotDropPercent int) *workload {
	n := newNetwork(b, func(genesis *protocol.Genesis) { genesis.AccountCount = *benchmarkAccountCount })
	for drop := range uint64(16) {
		n.sealOperations(drop, client.CreateDrop(1+drop, client.DropTerms{Supply: 1 << 40, Price: 5, RoyaltyBps: 500}))
	}
	return &workload{network: n, random: rand.New(rand.NewPCG(1, 0)), hotDropPercent: hotDropPercent}
}

func (w *workload) drawOperation() (uint64, client.Operation) {
	player := w.random.Uint64N(*benchmarkAccountCount)
	switch percent := w.random.IntN(100); {
	case w.random.IntN(100) < w.hotDropPercent:
		return player, client.BuyDrop(1, 5)
	case percent < 40:
		return player, client.Transfer(w.random.Uint64N(*benchmarkAccountCount), 1)
	case percent < 50:
		return player, client.BuyDrop(2+w.random.Uint64N(15), 5)
	case percent < 75 && len(w.listedSerials) > 20_000:
		serial := w.listedSerials[0]
		w.listedSerials = w.listedSerials[1:]
		return player, client.BuyItem(0, serial, 100)
	}
	w.nextSerial++
	serial := w.nextSerial * 7919 % *benchmarkAccountCount
	w.listedSerials = append(w.listedSerials, serial)
	return serial, client.ListItem(0, serial, 1+w.random.Uint64N(100))
}

func (w *workload) sealEvents(eventCount int) {
	for range eventCount / benchmarkBlockEvents {
		accounts, operations := make([]uint64, benchmarkBlockEvents), make([]client.Operation, benchmarkBlockEvents)
		for index := range accounts {
			accounts[index], operations[index] = w.drawOperation()
		}
		transactions := make([]protocol.RawTransaction, benchmarkBlockEvents)
		parallel.ForEach(len(transactions), func(index int) { transactions[index] = w.signOperation(accounts[index], operations[index]) })
		w.SealWithoutReceipts(transactions)
		w.height++
	}
}

// BenchmarkIndex times a ready index from its start until it has committed a backlog of sealed heights.
func BenchmarkIndex(b *testing.B) {
	for name, hotDropPercent := range map[string]int{"drop": 85, "market": 0} {
		b.Run(name, func(b *testing.B) {
			server := postgrestest.Start(b, "shared_buffers=2GB", "max_wal_size=8GB")
			load := newWorkload(b, hotDropPercent)
			n := load.network
			index := n.newIndex(server)
			index.Logger = slog.New(slog.DiscardHandler)
			catchUp := func() {
				defer n.startIndex(index)()
				n.waitUntilIndexed(server)
			}
			catchUp()
			for b.Loop() {
				b.StopTimer()
				load.sealEvents(*benchmarkEventCount)
				b.StartTimer()
				catchUp()
			}
			var eventCount, saleCount float64
			_, err := fmt.Sscanf(server.Query("SELECT count(*) - 16, (SELECT count(*) FROM sales) FROM events")[0], "%f|%f", &eventCount, &saleCount)
			require.NoError(b, err)
			b.ReportMetric(eventCount/b.Elapsed().Seconds(), "events/s")
			b.ReportMetric(saleCount/eventCount, "sales/event")
			n.requireReconciled(server)
		})
	}
}

// BenchmarkWebhooks times the delivery of an indexed backlog to an endpoint on loopback.
func BenchmarkWebhooks(b *testing.B) {
	server, load := postgrestest.Start(b), newWorkload(b, 85)
	load.sealEvents(*benchmarkEventCount)
	endpoint := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	defer endpoint.Close()
	index := load.newIndex(server)
	index.Logger, index.Endpoints = slog.New(slog.DiscardHandler), []Endpoint{{Name: "shop", URL: endpoint.URL, Secrets: []string{makeSecret("a")}}}
	require.NoError(b, index.Endpoints[0].prepare())
	load.startIndex(index)
	load.waitUntilIndexed(server)
	for b.Loop() {
		server.Query("UPDATE webhooks SET height = 0")
		server.WaitUntil("(height, position) = ($1, $2) FROM webhooks", load.height, math.MaxInt32)
	}
	b.ReportMetric(float64(b.N**benchmarkEventCount)/b.Elapsed().Seconds(), "events/s")
}
