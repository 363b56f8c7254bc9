package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// historyTimeout is the least time after which a further executor is asked, and the time between two checks for space in the window.
	historyTimeout       = 250 * time.Millisecond
	expectedRecordsBytes = 256 << 10
)

// historyFetcher obtains the seal records of earlier epochs, which consensus nodes do not keep, from
// the stores of executors, once it has traced their heights. The last one, and its block, come from the committee's Transition.
type historyFetcher struct {
	env         node.Env
	committee   *protocol.Committee
	ledger      *ledger
	window      *window
	records     *recordCursor
	cancelTimer func()
	// job is nil, or fetches the records from jobHeight on.
	job       *fetch.Job
	jobHeight uint64
}

func startHistoryFetcher(env node.Env, committee *protocol.Committee, l *ledger, w *window, records *recordCursor) {
	h := &historyFetcher{env: env, committee: committee, ledger: l, window: w, records: records, cancelTimer: func() {}}
	env.After(0, h.fetchNext)
}

func (h *historyFetcher) fetchNext() {
	baseHeight := h.committee.GetBaseHeight()
	h.cancelTimer()
	h.records.skipCommittedHeights()
	height := h.records.nextHeight
	if height != h.jobHeight {
		h.job.Cancel()
		h.job = nil
	}
	switch {
	case height > baseHeight:
		h.records.updateSealRange()
		return
	case h.job != nil || height+maxHistoryRecords > h.ledger.getHeight()+windowHeights:
	case !h.ledger.ancestry.GetStored().ContainsRange(heights.Range{First: height, Last: min(height+maxHistoryRecords, baseHeight)}):
	case height == baseHeight:
		transition := h.committee.Transition
		s := h.addRecord(&transition.Record)
		s.getPart(0).data = &checkedPart{resultID: s.resultID, block: transition.Block}
		h.records.updateSealRange()
		h.window.onChange()
		return
	default:
		h.startJob(heights.Range{First: height, Last: min(height+maxHistoryRecords, baseHeight) - 1})
	}
	h.cancelTimer = h.env.After(historyTimeout, h.fetchNext)
}

func (h *historyFetcher) startJob(span heights.Range) {
	h.jobHeight = span.First
	h.job = fetch.Start(h.window.fetcher, fetch.Spec{
		Kind: fetch.Records, GetName: fetch.UseName(&span), Timeout: historyTimeout, KeepsOrder: true,
		ExpectedBytes: expectedRecordsBytes, MaxBytes: new(protocol.SealRecords).Spec().MaxBytes,
		ListSources: func() []peer.ID { return shuffleSlice(h.env, h.window.sources.listSources(span.First)) },
		OnFailure:   h.window.handleFailure,
	}, func(_, data []byte) ([]protocol.SealRecord, error) {
		records, err := verifyRecords(h.committee, data, span)
		for index := 0; err == nil && index < len(records); index++ {
			err = h.ledger.ancestry.CheckResult(&records[index].Approved.Result.Header)
		}
		return records, err
	}, func(_ peer.ID, records []protocol.SealRecord) {
		h.job = nil
		h.records.skipCommittedHeights()
		for index := range records {
			if records[index].Approved.Result.Header.Height == h.records.nextHeight {
				h.addRecord(&records[index])
			}
		}
		h.fetchNext()
		h.window.onChange()
	})
}

// verifyRecords returns the records in data, which must be the first of span, with valid seals and evidence.
func verifyRecords(committee *protocol.Committee, data []byte, span heights.Range) ([]protocol.SealRecord, error) {
	var reply protocol.SealRecords
	if err := wire.Decode(data, &reply); err != nil {
		return nil, err
	}
	records := reply.Records
	if len(records) == 0 || uint64(len(records)) > span.CountHeights() {
		return nil, fmt.Errorf("%d seal records, expected 1 to %d", len(records), span.CountHeights())
	}
	errs := make([]error, len(records))
	parallel.ForEach(len(records), func(index int) {
		if height, expected := records[index].Approved.Result.Header.Height, span.First+uint64(index); height != expected {
			errs[index] = fmt.Errorf("seal record of height %d, expected %d", height, expected)
		} else {
			errs[index] = committee.Signatures().VerifyRecord(&records[index])
		}
	})
	return records, cmp.Or(errs...)
}

// addRecord adds the next record, whose seal and evidence are verified and which is in the window.
func (h *historyFetcher) addRecord(record *protocol.SealRecord) *slot {
	s := h.window.addRecord(record)
	s.evidence = evidenceState{isValid: true}
	h.records.nextHeight++
	return s
}
