package outsideseal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

const requestInterval = 200 * time.Millisecond

var errListening = errors.New("listening for the seals of gateways")

// archiveState is what one executor has reported.
type archiveState struct {
	// isRead is true if the executor has read its archive or has none.
	isRead, isVerifying bool
	// seals is verified.
	seals evidenceList
}

// Review compares the outside seals with the chain of one epoch. Its methods run on the loop.
type Review struct {
	env       node.Env
	committee *protocol.Committee
	inbox     *Inbox
	nonce     uint64
	// onChange is nil before Start and after Stop.
	onChange func()
	// archives is indexed by executor, and rejections by consensus node. The node's own rejection is in inbox.
	archives   []archiveState
	rejections []*Rejection
	// answered holds the executors that have sent an archiveReport.
	answered bitmap.Bitmap
}

// NewReview starts to tell other nodes the rejection in inbox.
func NewReview(env node.Env, committee *protocol.Committee, inbox *Inbox) *Review {
	r := &Review{
		env: env, committee: committee, inbox: inbox, nonce: env.Random().Uint64(),
		archives: make([]archiveState, len(committee.Executors)), rejections: make([]*Rejection, len(committee.Consensus)),
	}
	node.Handle(env, r.handleArchiveReport, peer.Executor)
	node.Handle(env, r.handleRejectionReport, peer.Consensus)
	node.Handle(env, func(sender peer.ID, request *reviewRequest) {
		env.Send(&rejectionReport{Nonce: request.Nonce, Rejection: inbox.rejection}, sender)
	}, peer.Consensus)
	return r
}

// Start repeats the requests until Stop, and calls onChange whenever a check may have another result.
func (r *Review) Start(onChange func()) {
	r.onChange = onChange
	r.sendRequests()
}

// Stop ends the requests and the calls of onChange.
func (r *Review) Stop() { r.onChange = nil }

func (r *Review) reportChange() {
	if r.onChange != nil {
		r.onChange()
	}
}

func (r *Review) sendRequests() {
	if r.onChange == nil {
		return
	}
	recipients := slices.Concat(r.committee.ListIDs(peer.Executor), r.committee.ListIDs(peer.Consensus))
	r.env.Send(&reviewRequest{Nonce: r.nonce}, slices.DeleteFunc(recipients, func(id peer.ID) bool { return id == r.env.Self() })...)
	r.env.After(requestInterval, func() {
		r.reportChange()
		r.sendRequests()
	})
}

func (r *Review) handleArchiveReport(sender peer.ID, report *archiveReport) {
	state := &r.archives[sender.Index]
	if r.onChange == nil || report.Nonce != r.nonce || state.isVerifying {
		return
	}
	// Until all but f executors have answered, the gateways may be silent only because this node is not reachable yet.
	if r.answered.Set(sender.Index); r.answered.Count() >= len(r.archives)-r.committee.GetFaultBound(peer.Executor) {
		r.inbox.startCountdown(r.reportChange)
	}
	if len(report.Seals) == 0 || report.Seals.isEqual(state.seals) {
		state.isRead = state.isRead || !report.IsUnread
		r.reportChange()
		return
	}
	state.isVerifying = true
	var err error
	r.env.Go(func() { err = report.Seals.verifySeals(r.committee, state.seals) }, func() {
		if err != nil {
			// The sender stays in isVerifying, and so is not heard again.
			node.BlamePeer(r.env, sender, err)
			return
		}
		*state = archiveState{isRead: state.isRead || !report.IsUnread, seals: report.Seals}
		r.reportChange()
	})
}

func (r *Review) handleRejectionReport(sender peer.ID, report *rejectionReport) {
	if r.onChange == nil || report.Nonce != r.nonce {
		return
	}
	if rejection := report.Rejection; rejection != nil {
		if err := rejection.verifySignature(r.committee, r.committee.Consensus[sender.Index].NodeKey); err != nil {
			node.BlamePeer(r.env, sender, err)
			return
		}
	}
	r.rejections[sender.Index] = report.Rejection
}

// countRejections returns the number of consensus nodes whose rejection satisfies applies.
func (r *Review) countRejections(applies func(rejection *Rejection, startTimeMs uint64) bool) (count int) {
	for index, rejection := range r.rejections {
		if index == r.env.Self().Index {
			rejection = r.inbox.rejection
		}
		if rejection != nil && applies(rejection, uint64(r.inbox.startedAt.UnixMilli())) {
			count++
		}
	}
	return count
}

// CheckComplete returns nil once gateways have had their time, and executorCount executors have read their archives or have none.
func (r *Review) CheckComplete(executorCount int) error {
	unread := slices.DeleteFunc(r.committee.ListIDs(peer.Executor), func(id peer.ID) bool { return r.archives[id.Index].isRead })
	skipCount := r.countRejections(func(rejection *Rejection, startTimeMs uint64) bool {
		return rejection.SkipsArchives && startTimeMs <= rejection.TimeMs
	})
	if readCount := len(r.archives) - len(unread); readCount < executorCount && skipCount < r.committee.GetQuorum() {
		return fmt.Errorf("%d executors have reported the latest seal of their archive, expected %d: restore the archives of %v, "+
			"or run remint reject-seal --unread-archives, as %d of the required %d operators have",
			readCount, executorCount, unread, skipCount, r.committee.GetQuorum())
	}
	if r.inbox.isListening() {
		return errListening
	}
	return nil
}

// witness is a source with its verified seals.
type witness struct {
	seals  evidenceList
	source protocol.SealSource
}

// listWitnesses returns the executors' archives first.
func (r *Review) listWitnesses() (witnesses []witness) {
	for index, state := range r.archives {
		witnesses = append(witnesses, witness{state.seals, protocol.SealSource{Executor: &index, IsArchive: true}})
	}
	for _, report := range r.inbox.verified {
		witnesses = append(witnesses,
			witness{report.listState(), protocol.SealSource{GatewayAddress: report.address}},
			witness{report.Archived, protocol.SealSource{GatewayAddress: report.address, IsArchive: true}})
	}
	return witnesses
}

// CompareSeals returns the first protocol.MaxOutsideSeals distinct seals that are beyond or against chain, and the highest height
// of the others. It ignores the seals that a quorum has rejected.
func (r *Review) CompareSeals(chain *Chain) (conflicts []protocol.OutsideSeal, sealedHeight uint64) {
	relations := map[protocol.Hash]relation{}
	compareResult := func(header *protocol.ResultHeader) relation {
		resultID := header.ComputeID()
		if _, isCompared := relations[resultID]; !isCompared {
			relations[resultID] = chain.compareSeal(header)
		}
		return relations[resultID]
	}
	// acceptSeal reports whether header and its ancestors are on the chain, and header is not rejected. It records a conflict.
	acceptSeal := func(header *protocol.ResultHeader, ancestors []protocol.ResultHeader, source protocol.SealSource) bool {
		rejectionCount := r.countRejections(func(rejection *Rejection, startTimeMs uint64) bool {
			return rejection.rejectsSeal(header, startTimeMs)
		})
		if rejectionCount >= r.committee.GetQuorum() {
			return false
		}
		resultID, worst := header.ComputeID(), compareResult(header)
		for index := 0; index < len(ancestors) && worst == onChain; index++ {
			worst = compareResult(&ancestors[index])
		}
		isNamed := slices.ContainsFunc(conflicts, func(named protocol.OutsideSeal) bool { return named.ResultID == resultID })
		if worst != onChain && !isNamed && len(conflicts) < protocol.MaxOutsideSeals {
			conflicts = append(conflicts, protocol.OutsideSeal{
				Height: header.Height, ResultID: resultID, Source: source,
				IsAgainstChain: worst == againstChain, RejectionCount: rejectionCount,
			})
		}
		return worst == onChain
	}
	for _, w := range r.listWitnesses() {
		for _, e := range w.seals {
			if !acceptSeal(&e.Seal.Header, nil, w.source) {
				continue
			}
			if e.VoidSeal == nil || acceptSeal(&e.VoidSeal.Header, e.Ancestors, w.source) {
				sealedHeight = max(sealedHeight, e.Seal.Header.Height)
			}
			// The other seals are earlier than one of this chain, so they are its ancestors or of another ledger.
			break
		}
	}
	slices.SortStableFunc(conflicts, func(a, b protocol.OutsideSeal) int { return cmp.Compare(b.Height, a.Height) })
	return conflicts, sealedHeight
}
