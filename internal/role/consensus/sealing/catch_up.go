package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/follower"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// sealRequestTimeout is the time after which another peer is asked for seal records.
	sealRequestTimeout = 300 * time.Millisecond
	// maxOpenRequests is the number of recently asked peers whose seal records are accepted.
	maxOpenRequests = 8
)

// recordRequester asks other nodes for the seal records that exist elsewhere.
type recordRequester struct {
	*heightTable
	stall *stallTimer
	// peerHeights holds the sealed height that each peer claimed since it was last asked.
	peerHeights map[peer.ID]uint64
	// requestAt is the earliest time of the next SealRequest.
	requestAt time.Time
	fetcher   *follower.RecordFetcher
}

// newRecordRequester passes the valid records of each reply to onRecords, which must append those that it can use.
func newRecordRequester(
	table *heightTable, stall *stallTimer, onRecords func(sender peer.ID, records []*protocol.SealRecord),
) *recordRequester {
	q := &recordRequester{heightTable: table, stall: stall, peerHeights: map[peer.ID]uint64{}}
	q.fetcher = follower.NewRecordFetcher(q.env, follower.RecordFetcherConfig{
		Committee: q.committee, SourceRoles: []peer.Role{peer.Consensus, peer.Executor},
		MaxOpenRequests: maxOpenRequests,
		SelectHeights:   q.selectNextHeights,
		OnVerified: func(sender peer.ID, records []*protocol.SealRecord, err error) {
			sealedHeight := q.getSealedHeight()
			if err != nil {
				q.faulty.addPeer(sender, err.Error())
			} else if sender.Role == peer.Executor {
				// Executors send no sealStatus, so one that has served records is asked for the next ones too.
				q.peerHeights[sender] = records[len(records)-1].Approved.Result.Header.Height + 1
			}
			onRecords(sender, records)
			if err != nil || q.getSealedHeight() > sealedHeight {
				q.requestAt = time.Time{}
			}
			q.requestSeals()
		},
	})
	return q
}

// listSealSources returns the nodes that claim the next seal or, if there are none and that seal seems to exist,
// all connected peers. In a stall, it then returns the executors half of the time, because every peer may have lost
// the record. That includes a peer that claims it, but has skipped more heights than this node.
func (q *recordRequester) listSealSources() []peer.ID {
	nextHeight := q.getSealedHeight() + 1
	var claiming, connected []peer.ID
	state := q.heights[nextHeight]
	// A false notice costs only requests.
	hasNotice := state != nil && (state.seal != nil || len(state.receivedSeals) > 0)
	isSealed := hasNotice || max(q.tip.ChainState.SealedHeight, q.provenHeight) >= nextHeight
	fallbackRole := peer.Consensus
	if isSealed && q.stall.isStalled(q.env.Now()) && q.env.Random().IntN(2) == 0 {
		fallbackRole = peer.Executor
	}
	for _, id := range slices.Concat(q.peers, q.executors) {
		switch {
		case q.faulty.hasPeer(id) || fallbackRole == peer.Executor && id.Role != peer.Executor:
		case q.peerHeights[id] >= nextHeight:
			claiming = append(claiming, id)
		case isSealed && id.Role == fallbackRole && q.env.GetLink(id).Up:
			connected = append(connected, id)
		}
	}
	if len(claiming) > 0 {
		return claiming
	}
	return connected
}

// requestSeals asks a random source for seal records, unless a request is in progress.
func (q *recordRequester) requestSeals() {
	if q.fetcher.IsVerifying() || q.getSealedHeight() >= q.tip.Height || q.env.Now().Before(q.requestAt) {
		return
	}
	sources := q.listSealSources()
	if len(sources) == 0 {
		return
	}
	source := sources[q.env.Random().IntN(len(sources))]
	delete(q.peerHeights, source)
	q.requestAt = q.env.Now().Add(sealRequestTimeout)
	q.fetcher.SendRequest(source, max(q.getNextHeight(), q.skipHeight))
}

// selectNextHeights returns the heights that continue the sealed chain with a reply that starts at firstHeight.
func (q *recordRequester) selectNextHeights(firstHeight uint64) heights.Range {
	if !q.canSkipTo(firstHeight) {
		firstHeight = q.getSealedHeight() + 1
	}
	return heights.Range{First: firstHeight, Last: q.tip.Height}
}
