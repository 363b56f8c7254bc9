package client

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

const (
	modelSealDelay = time.Second
	// maxFeeRatio allows only for rounding.
	maxFeeRatio = 1.0001
)

// raffleModel is a settlementLedger with one raffle. It executes each transaction after modelSealDelay.
type raffleModel struct {
	mutex     sync.Mutex
	raffle    Raffle
	isSettled map[uint64]bool
	feeCount  int
	skipCount int
}

func newRaffleModel(entryCount uint64, isDrawn bool) *raffleModel {
	m := &raffleModel{raffle: Raffle{EntryCount: entryCount, EndTimeMs: uint64(time.Now().UnixMilli())}, isSettled: map[uint64]bool{}}
	if isDrawn {
		m.applyOperation(CloseRaffle(0))
		m.applyOperation(DrawRaffle(0, new(Seal)))
	}
	return m
}

func (*raffleModel) Now() time.Time { return time.Now() }

func (*raffleModel) GetSeal(context.Context, uint64) (*Seal, error) { return new(Seal), nil }

func (m *raffleModel) readRaffle(context.Context, uint64) (Answer, error) {
	time.Sleep(time.Millisecond)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return Answer{Raffle: new(m.raffle), sealedTime: time.Now()}, nil
}

func (m *raffleModel) Read(_ context.Context, query Query) (Answer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isSettled[query.subID] {
		return Answer{Entry: &Entry{Status: EntryRefunded}}, nil
	}
	return Answer{Entry: &Entry{Status: EntryPending}}, nil
}

func (m *raffleModel) SubmitWithOptions(
	ctx context.Context, _ uint64, _ Signer, operation Operation, options SignOptions,
) (*Transaction, *Receipt, error) {
	time.Sleep(modelSealDelay)
	code := m.applyOperation(operation)
	if code != protocol.CodeNone && options.isConditional {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		code, m.feeCount, m.skipCount = protocol.CodeAlreadyDone, m.feeCount-1, m.skipCount+1
	}
	return nil, &Receipt{Status: code.Status(), reason: code}, ctx.Err()
}

func (m *raffleModel) applyOperation(operation Operation) protocol.Code {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.feeCount++
	switch kind := operation.Kind; {
	case kind == market.CloseRaffle && m.raffle.CloseHeight > 0:
		return market.CodeRaffleClosed
	case kind == market.CloseRaffle:
		m.raffle.CloseHeight = 1
	case kind == market.DrawRaffle && m.raffle.IsDrawn():
		return market.CodeAlreadyDrawn
	case kind == market.DrawRaffle:
		m.raffle.Seed = Hash{1}
	case m.isSettled[operation.Entry]:
		return market.CodeAlreadySettled
	default:
		m.isSettled[operation.Entry] = true
		m.raffle.SettledCount++
	}
	return protocol.CodeNone
}

func (m *raffleModel) runSettler(t *testing.T) {
	raffle, err := (&settlement{settler: new(Settler), ledger: m}).settleRaffle(t.Context())
	if assert.NoError(t, err) {
		assert.Equal(t, raffle.EntryCount, raffle.SettledCount)
	}
}

// settlerRace describes settlers that start startInterval apart. An interval of 0 is the worst case.
type settlerRace struct {
	entryCount    uint64
	settlerCount  int
	isDrawn       bool
	startInterval time.Duration
}

// measureFeeRatio returns the mean ratio of the paid fees, with those of the close and the draw, to the necessary ones.
func (r settlerRace) measureFeeRatio(t *testing.T) (ratio float64) {
	runCount := min(20, 1+int(2000/r.entryCount))
	synctest.Test(t, func(t *testing.T) {
		for range runCount {
			model := newRaffleModel(r.entryCount, r.isDrawn)
			var group sync.WaitGroup
			for range r.settlerCount {
				group.Go(func() { model.runSettler(t) })
				time.Sleep(r.startInterval)
			}
			group.Wait()
			ratio += float64(model.feeCount) / float64(r.entryCount+2) / float64(runCount)
		}
	})
	t.Logf("%+v: %.2f times the necessary fees", r, ratio)
	return ratio
}

func TestConcurrentSettlersPayNoFurtherFee(t *testing.T) {
	for entryCount, settlerCounts := range map[uint64][]int{2: {2}, 10: {2, 4}, 40: {2, 4, 10}, 100: {10, 25}, 2000: {2, 50}} {
		for _, settlerCount := range settlerCounts {
			for _, startInterval := range []time.Duration{0, 700 * time.Millisecond} {
				race := settlerRace{entryCount: entryCount, settlerCount: settlerCount, startInterval: startInterval}
				assert.Less(t, race.measureFeeRatio(t), maxFeeRatio, "%+v", race)
			}
		}
	}
}

func TestSettlersOfAnAbandonedRafflePayNoFurtherFee(t *testing.T) {
	for entryCount, settlerCount := range map[uint64]int{10: 2, 40: 4, 200: 10} {
		race := settlerRace{entryCount: entryCount, settlerCount: settlerCount, isDrawn: true}
		assert.Less(t, race.measureFeeRatio(t), maxFeeRatio, "%+v", race)
	}
}

func TestManySettlersOfFewEntriesPayNoFurtherFee(t *testing.T) {
	for _, race := range []settlerRace{{entryCount: 10, settlerCount: 10}, {entryCount: 3, settlerCount: 100}} {
		assert.Less(t, race.measureFeeRatio(t), maxFeeRatio, "%+v", race)
	}
}

// A lost step is free, so only the division of the entries keeps the settlers within their gateway's credit.
func TestSettlersOfALargeRaffleCauseFewSkips(t *testing.T) {
	const entryCount, runCount = 2000, 4
	for _, settlerCount := range []int{2, 50} {
		synctest.Test(t, func(t *testing.T) {
			skipCount := 0
			for range runCount {
				model := newRaffleModel(entryCount, false)
				var group sync.WaitGroup
				for range settlerCount {
					group.Go(func() { model.runSettler(t) })
				}
				group.Wait()
				skipCount += model.skipCount - 2*(settlerCount-1) // All race for the close and the draw.
			}
			t.Logf("settlerCount=%d: %.2f skips for each entry", settlerCount, float64(skipCount)/runCount/entryCount)
			assert.Less(t, skipCount, runCount*entryCount/3, "settlerCount=%d", settlerCount)
		})
	}
}

func TestManySettlersOfASmallAbandonedRafflePayNoFurtherFee(t *testing.T) {
	for _, race := range []settlerRace{{entryCount: 1, settlerCount: 10, isDrawn: true}, {entryCount: 10, settlerCount: 100, isDrawn: true}} {
		assert.Less(t, race.measureFeeRatio(t), maxFeeRatio, "%+v", race)
	}
}

func TestSettlerWaitsOnlyForItsTransactions(t *testing.T) {
	for entryCount := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			newRaffleModel(entryCount, false).runSettler(t)
			require.Equal(t, time.Duration(2+entryCount)*modelSealDelay, time.Since(startTime).Truncate(modelSealDelay/10))
		})
	}
}

func TestSettlerTakesOverFromAStoppedOrSlowOne(t *testing.T) {
	for _, rivalEntryCount := range []uint64{0, 100} {
		synctest.Test(t, func(t *testing.T) {
			model, startTime := newRaffleModel(100, false), time.Now()
			var group sync.WaitGroup
			defer group.Wait()
			group.Go(func() {
				time.Sleep(modelSealDelay / 2)
				model.applyOperation(CloseRaffle(0))
				if rivalEntryCount > 0 {
					time.Sleep(modelSealDelay)
					model.applyOperation(DrawRaffle(0, new(Seal)))
				}
				for entry := range rivalEntryCount {
					model.applyOperation(Operation{Kind: market.RefundEntry, Entry: entry})
					time.Sleep(modelSealDelay * 3 / 2)
				}
			})
			model.runSettler(t)
			require.Less(t, time.Since(startTime), 20*modelSealDelay)
		})
	}
}
