package upstream

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	watchInterval = 500 * time.Millisecond
	// startDelay lets the consensus nodes confirm the first seal, for which the gateway must dial them.
	startDelay = 2 * time.Second
	// suspectSealAge, and two block intervals, exceeds the age of the latest seal of a network that is not overloaded.
	suspectSealAge = 2 * time.Second
	// maxLagHeights is the most by which upstreams may be behind a consensus node, and the ledger behind their seals unless it gains on them.
	maxLagHeights = 12
	// ledgerCheckCount is the number of watchIntervals over which the ledger's progress is judged.
	ledgerCheckCount = 4
)

// Progress is what a gateway has verified.
type Progress struct {
	// IsReady is true if it has caught up with a network that is not halted.
	IsReady bool
	// Latest is the result of the highest seal.
	Latest protocol.ResultHeader
	// LedgerHeight is the local sealed height, and PageCount counts the pages of a snapshot in progress.
	LedgerHeight uint64
	PageCount    int
	// IsBusy is true while the gateway's own work holds back the next height.
	IsBusy bool
}

func (p *Progress) getLag() uint64 { return max(p.Latest.Height, p.LedgerHeight) - p.LedgerHeight }

// watchdog ejects the upstreams of a Set if they withhold or delay seals or their data.
type watchdog struct {
	set         *Set
	committee   *protocol.Committee
	getProgress func() Progress
	// latestHeight is that of the last watchInterval, and askedHeight that of the last question to a consensus node.
	latestHeight, askedHeight uint64
	// baseline is the progress checkCount watchIntervals ago, since when the Set has used baselineIDs.
	baseline    Progress
	baselineIDs []peer.ID
	checkCount  int
}

func startWatchdog(set *Set, committee *protocol.Committee, getProgress func() Progress) {
	w := &watchdog{set: set, committee: committee, getProgress: getProgress}
	node.Handle(set.env, w.handleReply, peer.Consensus)
	set.env.After(startDelay, func() {
		node.Repeat(set.env, watchInterval, func() {
			progress := getProgress()
			w.checkSeals(&progress.Latest)
			w.checkLedger(progress)
		})
	})
}

// checkSeals asks a consensus node for a later height if latest is old or has not changed. Only one that has it replies.
func (w *watchdog) checkSeals(latest *protocol.ResultHeader) {
	env, previousHeight := w.set.env, w.latestHeight
	w.latestHeight, w.askedHeight = latest.Height, 0
	idleInterval := 2 * time.Duration(w.committee.Parameters.BlockIntervalMs) * time.Millisecond
	isStalled := latest.Height == previousHeight && idleInterval < watchInterval
	isOld := env.Now().Sub(time.UnixMilli(int64(latest.TimeMs))) > suspectSealAge+idleInterval
	if (isStalled || isOld) && len(w.set.active) > 0 {
		w.askedHeight = latest.Height + maxLagHeights
		target := peer.ID{Role: peer.Consensus, Index: env.Random().IntN(len(w.committee.Consensus))}
		env.Send(&protocol.IDRequest{IsResult: true, Height: w.askedHeight}, target)
	}
}

// handleReply needs no proof, because a false reply only moves load to the members during a stall.
func (w *watchdog) handleReply(_ peer.ID, reply *protocol.IDReply) {
	isAnswer := reply.Request == protocol.IDRequest{IsResult: true, Height: w.askedHeight}
	if isAnswer && w.getProgress().Latest.Height+maxLagHeights/2 < w.askedHeight {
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
