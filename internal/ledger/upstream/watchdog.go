package upstream

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// startDelay lets the consensus nodes confirm the first seal, for which the gateway must dial them.
	startDelay = 2 * time.Second
	// suspectSealAge, and two block intervals, exceeds the age of the latest seal of a network that is not overloaded.
	suspectSealAge = 2 * time.Second
	// maxLagHeights is the most by which upstreams may be behind a consensus node, and the ledger behind their seals unless it gains on them.
	maxLagHeights = 12
	// maxSealLag replaces maxLagHeights, for the lag behind a consensus node, where it is fewer block intervals.
	maxSealLag = 2 * time.Second
	// maxDataDelay is the time for which upstreams that fall behind may omit a height whose seal is proven.
	maxDataDelay = 3 * SampleInterval
	// ledgerCheckCount is the number of SampleIntervals over which the ledger's progress is judged.
	ledgerCheckCount = 4
)

// watchdog ejects the upstreams of a Set if they withhold or delay seals or their data.
type watchdog struct {
	set         *Set
	committee   *protocol.Committee
	getProgress func() Progress
	// latestHeight is that of the last SampleInterval, and askedHeight that of the last question to a consensus node.
	latestHeight, askedHeight uint64
	// baseline is the progress checkCount SampleIntervals ago, since when the Set has used baselineIDs.
	baseline    Progress
	baselineIDs []peer.ID
	checkCount  int
	// waits holds the consecutive samples in which the gateway has waited for the upstreams with waitedIDs.
	waits     ProgressWindow
	waitedIDs []peer.ID
}

func startWatchdog(set *Set, committee *protocol.Committee, getProgress func() Progress) {
	w := &watchdog{set: set, committee: committee, getProgress: getProgress, waits: ProgressWindow{Period: maxDataDelay}}
	node.Handle(set.env, w.handleReply, peer.Consensus)
	set.env.After(startDelay, func() {
		node.Repeat(set.env, SampleInterval, func() {
			progress := getProgress()
			w.checkSeals(&progress.Latest)
			w.checkLedger(progress)
			w.checkDelay(progress)
		})
	})
}

// checkSeals asks a consensus node for a later height if latest is old or has not changed. Only one that has it replies.
func (w *watchdog) checkSeals(latest *protocol.ResultHeader) {
	env, previousHeight := w.set.env, w.latestHeight
	w.latestHeight, w.askedHeight = latest.Height, 0
	idleInterval := 2 * time.Duration(w.committee.Parameters.BlockIntervalMs) * time.Millisecond
	isStalled := latest.Height == previousHeight && idleInterval < SampleInterval
	isOld := env.Now().Sub(time.UnixMilli(int64(latest.TimeMs))) > suspectSealAge+idleInterval
	if (isStalled || isOld) && len(w.set.active) > 0 {
		w.askedHeight = latest.Height + w.getMaxSealLagHeights()
		target := peer.ID{Role: peer.Consensus, Index: env.Random().IntN(len(w.committee.Consensus))}
		env.Send(&protocol.IDRequest{IsResult: true, Height: w.askedHeight}, target)
	}
}

// getMaxSealLagHeights is at least 2, because a single seal may be in flight.
func (w *watchdog) getMaxSealLagHeights() uint64 {
	return min(max(uint64(maxSealLag.Milliseconds())/w.committee.Parameters.BlockIntervalMs, 2), maxLagHeights)
}

// handleReply needs no proof, because a false reply only moves load to the members during a stall.
func (w *watchdog) handleReply(_ peer.ID, reply *protocol.IDReply) {
	isAnswer := reply.Request == protocol.IDRequest{IsResult: true, Height: w.askedHeight}
	if isAnswer && w.getProgress().Latest.Height+w.getMaxSealLagHeights()/2 < w.askedHeight {
		w.askedHeight = 0
		w.set.ejectActive("a consensus node has later seals")
	}
}

// checkLedger ejects upstreams that were in use for a whole period in which the ledger has not gained on their seals.
func (w *watchdog) checkLedger(progress Progress) {
	before, isJudged := w.baseline, !progress.IsBusy && slices.ContainsFunc(w.baselineIDs, w.set.IsActive)
	if w.checkCount++; isJudged && w.checkCount < ledgerCheckCount {
		return
	}
	isStuck := progress.LedgerHeight == before.LedgerHeight || before.getLag() > maxLagHeights && progress.getLag() >= before.getLag()
	if isJudged && isStuck && before.getLag() > 0 && progress.PageCount == before.PageCount {
		w.set.ejectActive("the data of sealed heights is missing")
	}
	w.baseline, w.baselineIDs, w.checkCount = progress, w.set.ListActive(), 0
}

// checkDelay ejects upstreams that deliver, but too slowly. An overloaded one passes on blocks sooner than the seals that they prove.
func (w *watchdog) checkDelay(progress Progress) {
	if progress.IsBusy || progress.HasNextBlock || progress.PageCount > 0 || !slices.ContainsFunc(w.waitedIDs, w.set.IsActive) {
		w.waits.Reset()
		w.waitedIDs = w.set.ListActive()
	}
	if w.waits.AddSample(progress); w.waits.IsFallingBehind() {
		w.set.ejectActive("sealed heights arrive late")
	}
}
