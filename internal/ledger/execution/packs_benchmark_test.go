package execution_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/testing/droptraffic"
)

const benchmarkPack, benchmarkBlockSize = 1, 1280

// packTraffic opens each pack in the block after its purchase, reveals it in the next, and delivers it in the one after that.
type packTraffic struct {
	*traffic
	trie   *state.Trie
	parent protocol.ResultHeader
	// due holds the operations of the next block that follow from earlier ones, and opened the openings that wait for their draw.
	due    []sentOperation
	opened []client.Opening

	executeTimes, verifyTimes []time.Duration
	dataBytes                 int
}

type sentOperation struct {
	sender    uint64
	operation market.Operation
}

// executeBlock mixes the due operations with purchases and 15% of transfers.
func (g *packTraffic) executeBlock(b *testing.B, size int, opensPacks bool) {
	sent := g.due
	for purchaseCount := 0; len(sent) < size; purchaseCount++ {
		next := sentOperation{g.drawAccount(), client.BuyDrop(benchmarkPack, 10)}
		if share := map[bool]int{false: 85, true: 85 / 3}[opensPacks]; purchaseCount >= size*share/100 {
			next.sender, next.operation = g.makeTransfer(next.sender)
		}
		sent = append(sent, next)
	}
	g.random.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
	firstIndex := g.index
	next := g.generateBlock(workload{"", func(g *traffic) (uint64, market.Operation) {
		return sent[g.index-firstIndex].sender, sent[g.index-firstIndex].operation
	}}, g.parent.Height+1, len(sent), benchmarkBatchSize)

	startTime := resources.GetCPUTime()
	output := execution.ExecuteBlock(market.Application{}, g.committee, g.trie, &g.parent, next.block, nil, next.batches)
	executedTime, result := resources.GetCPUTime(), &output.Executed.Result
	for index := range result.Chunks {
		_, err := execution.VerifyChunk(market.Application{}, g.committee, &result.Header, &result.Chunks[index], output.ChunkData[index])
		require.NoError(b, err)
		g.dataBytes += len(output.ChunkData[index])
	}
	g.executeTimes, g.verifyTimes = append(g.executeTimes, executedTime-startTime), append(g.verifyTimes, resources.GetCPUTime()-executedTime)
	if g.parent, g.due = result.Header, nil; opensPacks {
		g.planFollowUps(b, output)
	}
}

func (g *packTraffic) planFollowUps(b *testing.B, output *execution.Output) {
	if len(g.opened) > 0 {
		var values [][]byte
		for _, key := range market.ListRoundKeys(benchmarkPack, g.opened[0].Height) {
			values = append(values, g.trie.Get(key).Value)
		}
		round, err := market.DecodeRound(values)
		require.NoError(b, err)
		for _, opening := range g.opened {
			opening.Contents = round.FindContents(opening.Index)
			g.due = append(g.due, sentOperation{opening.Account, client.DeliverPack(&opening)})
		}
		g.opened = nil
	}
	for index := range output.Executed.Effects {
		for _, event := range market.AppendEvents(nil, &output.Executed.Effects[index]) {
			require.Equal(b, protocol.CodeNone, event.Outcome.Reason, event.Operation.Kind)
			switch event.Operation.Kind {
			case market.BuyDrop:
				g.due = append(g.due, sentOperation{event.Account, client.OpenPack(benchmarkPack, event.Outcome.Allocated)})
			case market.OpenPack:
				record := market.Opening{Account: event.Account, Height: g.parent.Height}
				g.opened = append(g.opened, client.Opening{Drop: benchmarkPack, Index: event.Outcome.Allocated, Opening: record})
			}
		}
	}
	g.due = append(g.due, sentOperation{0, client.RevealPacks(benchmarkPack, new(droptraffic.SealResult(g.committee, &g.parent)))})
}

func newPackTraffic(b *testing.B, work, slotCount, editionCount uint64) *packTraffic {
	parameters := protocol.GetDefaultParameters()
	parameters.Work = work
	committee := newCommittee(parameters)
	committee.SealKey = droptraffic.NewCommittee().SealKey
	g := &packTraffic{traffic: newTraffic(committee, benchmarkAccountCount, 1), trie: buildGenesis(b, benchmarkAccountCount, 1_000_000)}
	odds := make([]client.Odds, slotCount)
	for slot := range odds {
		odds[slot] = client.Odds{Slot: uint64(slot), Weight: 10}
	}
	for index := range editionCount {
		g.due = []sentOperation{{0, client.CreateEdition(benchmarkPack+1+index, client.DropTerms{Supply: 1 << 40}, benchmarkPack, odds...)}}
		g.executeBlock(b, 0, false)
	}
	g.due = []sentOperation{{0, client.WithSlots(client.CreateDrop(benchmarkPack, client.DropTerms{Supply: math.MaxUint32, Price: 10}), slotCount)}}
	g.executeBlock(b, 0, false)
	return g
}

// BenchmarkPacks alternates the blocks of a drop and of a drop of packs. It reports medians for one transaction. Run it with -cpu 1.
func BenchmarkPacks(b *testing.B) {
	for _, c := range []struct{ work, slotCount, editionCount uint64 }{{1000, 3, 6}, {1000, 8, 32}, {0, 3, 6}} {
		b.Run(fmt.Sprintf("work=%d/slots=%d/editions=%d", c.work, c.slotCount, c.editionCount), func(b *testing.B) {
			names := []string{"drop", "packs"}
			traffics := []*packTraffic{newPackTraffic(b, c.work, c.slotCount, c.editionCount), newPackTraffic(b, c.work, c.slotCount, c.editionCount)}
			for index, g := range traffics {
				for range 4 {
					g.executeBlock(b, benchmarkBlockSize, index == 1)
				}
				g.executeTimes, g.verifyTimes, g.dataBytes = nil, nil, 0
			}
			for b.Loop() {
				for index, g := range traffics {
					g.executeBlock(b, benchmarkBlockSize, index == 1)
				}
			}
			b.ReportMetric(0, "ns/op")
			for index, g := range traffics {
				slices.Sort(g.executeTimes)
				slices.Sort(g.verifyTimes)
				b.ReportMetric(g.executeTimes[b.N/2].Seconds()*1e6/benchmarkBlockSize, "execute-us/"+names[index])
				b.ReportMetric(g.verifyTimes[b.N/2].Seconds()*1e6/benchmarkBlockSize, "verify-us/"+names[index])
				b.ReportMetric(float64(g.dataBytes)/float64(b.N)/benchmarkBlockSize, "data-B/"+names[index])
			}
		})
	}
}
