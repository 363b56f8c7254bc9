package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// requestsPerSecond limits the requests that a node answers for each peer.
	requestsPerSecond = 50
	// hedgeCount is the number of peers that get each small request.
	hedgeCount = 2
)

// retrier repeats a request, with backoff, for as long as the same data is missing.
type retrier struct {
	timer
	subject any
}

// update calls send after firstDelay, and then from retryDelay on, unless subject is unchanged.
func (r *retrier) update(env node.Env, subject any, firstDelay, retryDelay time.Duration, send func()) {
	if r.subject == subject {
		return
	}
	r.subject = subject
	var repeat func()
	repeat = func() {
		send()
		r.set(env, retryDelay, repeat)
		retryDelay = max(retryDelay, min(retryDelay*3/2, maxRetryDelay))
	}
	r.set(env, firstDelay, repeat)
}

func (r *retrier) clear() {
	r.subject = nil
	r.stop()
}

// choosePeers returns count random peers, preferring those that are connected and pass isPreferred.
func (e *Engine) choosePeers(count int, isPreferred func(index int) bool) []peer.ID {
	var byRank [3][]peer.ID
	for _, offset := range e.env.Random().Perm(len(e.others)) {
		id, rank := e.others[offset], 2
		if e.env.GetLink(id).Up {
			if rank = 1; isPreferred(id.Index) {
				rank = 0
			}
		}
		byRank[rank] = append(byRank[rank], id)
	}
	return slices.Concat(byRank[:]...)[:min(count, len(e.others))]
}

// requestMissingCertificates asks for certificates if a peer is in a later view, or the current
// proposal lacks its justification, for longer than a voting round.
func (e *Engine) requestMissingCertificates() {
	fromView := e.findMissingView()
	if fromView == 0 {
		e.certificateRetry.clear()
		return
	}
	latency := e.pacemaker.latency
	e.certificateRetry.update(e.env, [2]uint64{e.view, fromView}, latency, 3*latency, func() {
		recipients := e.choosePeers(hedgeCount, func(index int) bool {
			return e.peers[index].view > e.view || fromView < e.view && index == e.schedule.GetLeader(e.view)
		})
		for _, id := range recipients {
			e.peers[id.Index].certificatesRequested = true
		}
		e.env.Send(&certificateRequest{FromView: fromView}, recipients...)
	})
}

// findMissingView returns the first view whose certificate the node needs from others, or 0.
func (e *Engine) findMissingView() uint64 {
	if r := e.getRound(e.view); r.cast[Notarize] == nil {
		for _, c := range slices.Backward(r.proposals) {
			if _, view := e.checkJustification(c); view > 0 {
				return view
			}
		}
	}
	for index := range e.peers {
		if e.peers[index].view > e.view {
			return e.view
		}
	}
	return 0
}

// handleCertificateRequest answers with the highest notarization and finalization first, so that
// each reply lets a node that is behind advance.
func (e *Engine) handleCertificateRequest(sender peer.ID, request *certificateRequest) {
	if !e.allowRequest(sender) {
		return
	}
	reply := &certificateReply{}
	add := func(certificate *Certificate) {
		if certificate != nil && certificate.View > 0 && len(reply.Certificates) < maxMessageCertificates {
			reply.Certificates = append(reply.Certificates, *certificate)
		}
	}
	add(e.finalized)
	if e.notarized != e.finalized {
		add(e.notarized)
	}
	for _, view := range e.listViews() {
		for _, certificate := range e.rounds[view].certificates {
			if view >= request.FromView && certificate != e.notarized {
				add(certificate)
			}
		}
	}
	e.env.Send(reply, sender)
}

func (e *Engine) allowRequest(sender peer.ID) bool {
	return e.peers[sender.Index].requestLimiter.AllowN(e.env.Now(), 1)
}

func (e *Engine) handleCertificateReply(sender peer.ID, reply *certificateReply) {
	if !e.peers[sender.Index].certificatesRequested {
		return
	}
	e.peers[sender.Index].certificatesRequested = false
	certificates := slices.DeleteFunc(reply.Certificates, func(c Certificate) bool { return !e.isNew(c.Ballot) })
	validCount := 0
	e.env.Go(func() {
		for validCount < len(certificates) && certificates[validCount].verify(e.Committee) {
			validCount++
		}
	}, func() {
		for _, certificate := range certificates[:validCount] {
			e.addCertificate(&certificate)
		}
		e.advance()
	})
}

// requestMissingBlocks asks for the highest missing block by its ID, and for the finalized run that
// follows the tip, since only the latter is practical when the node is far behind.
func (e *Engine) requestMissingBlocks() {
	if e.missingBlock = e.findMissingBlock(); e.missingBlock == (protocol.Hash{}) {
		e.blockRetry.clear()
		e.runRetry.clear()
		return
	}
	chooseBlockSources, chooseRunSources := e.newSourceChooser(), e.newSourceChooser()
	e.blockRetry.update(e.env, e.missingBlock, 0, 3*e.pacemaker.latency, func() {
		e.env.Send(&fetchRequest{BlockID: e.missingBlock}, chooseBlockSources(hedgeCount)...)
	})
	fromHeight := e.getRunHeight()
	e.runRetry.update(e.env, fromHeight, 0, e.pacemaker.getBaseTimeout(), func() {
		for _, id := range chooseRunSources(1) {
			e.peers[id.Index].runRequested = true
			e.env.Send(&protocol.BlockRequest{FromHeight: fromHeight}, id)
		}
	})
}

// getRunHeight returns the height of the next block to fetch. It skips the blocks that f+1 peers, and so
// an honest one, have deleted. Those are too old to affect any vote.
func (e *Engine) getRunHeight() uint64 {
	claims := make([]uint64, len(e.peers))
	for index := range e.peers {
		claims[index] = e.peers[index].lowestHeight
	}
	slices.Sort(claims)
	return max(e.Chain.GetTip().Height+1, claims[len(claims)-max(1, min(e.getFaultBound()+1, e.getIntactCount()))])
}

// newSourceChooser returns choosePeers for the repeats of one request. It prefers the signers of the
// highest notarization only on every other call, because they may have lost their disks.
func (e *Engine) newSourceChooser() func(count int) []peer.ID {
	prefersSigners := false
	return func(count int) []peer.ID {
		prefersSigners = !prefersSigners
		return e.choosePeers(count, func(index int) bool { return !prefersSigners || e.notarized.Quorum.Signers.Has(index) })
	}
}

// findMissingBlock returns the ID of a notarized block that the node needs, or zero.
func (e *Engine) findMissingBlock() protocol.Hash {
	heads := []protocol.Hash{e.finalized.BlockID, e.notarized.BlockID}
	for _, c := range e.getRound(e.view).proposals {
		if justified, _ := e.checkJustification(c); justified {
			heads = append(heads, c.Header.Parent)
		}
	}
	for _, head := range heads {
		if _, missing, _ := e.listBranch(head); missing != (protocol.Hash{}) {
			return missing
		}
	}
	return protocol.Hash{}
}

func (e *Engine) handleFetchRequest(sender peer.ID, request *fetchRequest) {
	if !e.allowRequest(sender) {
		return
	}
	if pending := e.blocks[request.BlockID]; pending != nil {
		e.env.Send(&fetchReply{Block: *pending.Block}, sender)
	} else if block := e.Chain.FindRecentBlock(request.BlockID); block != nil {
		e.env.Send(&fetchReply{Block: *block}, sender)
	}
}

func (e *Engine) handleFetchReply(_ peer.ID, reply *fetchReply) {
	if id := reply.Block.Header.ComputeID(); id == e.missingBlock && reply.Block.CheckPayloadHash() == nil {
		e.addBlock(id, &reply.Block)
		e.advance()
	}
}

func (e *Engine) handleFinalizedBlocks(sender peer.ID, run *protocol.FinalizedBlocks) {
	if !e.peers[sender.Index].runRequested {
		return
	}
	e.peers[sender.Index].runRequested = false
	if len(run.Blocks) == 0 || run.Blocks[len(run.Blocks)-1].Header.Height <= e.Chain.GetTip().Height {
		return
	}
	if height := run.Blocks[0].Header.Height; height > e.getRunHeight() {
		if state := &e.peers[sender.Index]; height > state.lowestHeight {
			state.lowestHeight = height
			e.runRetry.clear()
			e.advance()
		}
		return
	}
	var finalization *Certificate
	e.env.Go(func() { finalization = verifyRun(e.Committee, run) }, func() {
		var blocks []*protocol.Block
		nextHeight := e.getRunHeight()
		for _, block := range run.Blocks {
			if block.Header.Height >= nextHeight {
				blocks = append(blocks, &block)
			}
		}
		if finalization != nil && len(blocks) > 0 && blocks[0].Header.Height == nextHeight {
			e.addCertificate(finalization)
			e.appendBlocks(blocks, finalization.Quorum)
			e.advance()
		}
	})
}

// verifyRun returns the finalization of a non-empty run, or nil if the run is invalid.
func verifyRun(committee *protocol.Committee, run *protocol.FinalizedBlocks) *Certificate {
	finalization := &Certificate{Ballot: Ballot{Kind: Finalize, BlockID: run.Blocks[0].Header.Parent}, Quorum: run.Finalization}
	for index := range run.Blocks {
		block := &run.Blocks[index]
		if block.Header.Parent != finalization.BlockID || block.CheckPayloadHash() != nil {
			return nil
		}
		finalization.View, finalization.BlockID = block.Header.View, block.Header.ComputeID()
	}
	if !finalization.verify(committee) {
		return nil
	}
	return finalization
}
