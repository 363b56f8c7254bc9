package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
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

// fetcher requests the certificates and blocks that the node lacks, and serves those of others.
type fetcher struct {
	*localNode
	views     *viewTable
	blocks    *blockStore
	peers     *peerTable
	pacemaker *pacemaker
	confirmer *confirmer
	// onCertificate is called with each confirmed certificate of a reply, and onChange after the reply.
	onCertificate func(*Certificate)
	onChange      func()

	// sources is indexed by node.
	sources              []fetchSource
	certificateRetries   [certificateNeedCount]retrier
	blockRetry, runRetry retrier
	// missingBlock is the ID of the block being fetched, or zero.
	missingBlock protocol.Hash
	// attestedBlock is the ID of the attested block that attestedRetry fetches, or zero.
	attestedBlock protocol.Hash
	attestedRetry retrier
}

type fetchSource struct {
	// lowestHeight is the height below which the peer claimed to have no block.
	lowestHeight uint64
	// Only requested replies are verified.
	certificateRequestCount int
	runRequested            bool
}

// choosePeers returns count random peers, preferring those that are connected and pass isPreferred.
func (f *fetcher) choosePeers(count int, isPreferred func(index int) bool) []peer.ID {
	var byRank [3][]peer.ID
	for _, offset := range f.env.Random().Perm(len(f.others)) {
		id, rank := f.others[offset], 2
		if f.env.GetLink(id).Up {
			if rank = 1; isPreferred(id.Index) {
				rank = 0
			}
		}
		byRank[rank] = append(byRank[rank], id)
	}
	return slices.Concat(byRank[:]...)[:min(count, len(f.others))]
}

// handleCertificateRequest answers with the highest notarization and finalization first, so that
// each reply lets a node that is behind advance.
func (f *fetcher) handleCertificateRequest(sender peer.ID, request *certificateRequest) {
	if !f.peers.allowRequest(sender) {
		return
	}
	reply := &certificateReply{}
	add := func(certificate *Certificate) {
		if certificate != nil && certificate.View > 0 && len(reply.Certificates) < maxMessageCertificates {
			reply.Certificates = append(reply.Certificates, *certificate)
		}
	}
	add(f.views.finalized)
	if f.views.notarized != f.views.finalized {
		add(f.views.notarized)
	}
	for _, view := range f.views.listViews() {
		for _, certificate := range f.views.rounds[view].certificates {
			if view >= request.FromView && certificate != f.views.notarized {
				add(certificate)
			}
		}
	}
	f.env.Send(reply, sender)
}

func (f *fetcher) handleCertificateReply(sender peer.ID, reply *certificateReply) {
	if f.sources[sender.Index].certificateRequestCount == 0 {
		return
	}
	f.sources[sender.Index].certificateRequestCount--
	certificates := slices.DeleteFunc(reply.Certificates, func(c Certificate) bool { return !f.views.isNew(c.Ballot) })
	validCount := 0
	f.env.Go(func() {
		for validCount < len(certificates) && certificates[validCount].verify(f.Committee) {
			validCount++
		}
	}, func() {
		valid := certificates[:validCount]
		f.confirmer.submitReply(&waitingReply{sender, certificateReplyKind, listClaims(valid), func() bool { return f.addConfirmed(valid) }})
	})
}

// addConfirmed passes on those of the verified certificates that are confirmed, and reports whether no new one remains.
func (f *fetcher) addConfirmed(certificates []Certificate) (isDone bool) {
	isDone, isChanged := true, false
	for _, certificate := range certificates {
		switch {
		case !f.views.isNew(certificate.Ballot):
		case f.confirmer.isConfirmed(certificate.Ballot):
			f.onCertificate(&certificate)
			isChanged = true
		default:
			isDone = false
		}
	}
	if isChanged {
		f.onChange()
	}
	return isDone
}

// requestMissingBlocks asks for the highest missing block by its ID, and for the finalized run that
// follows the tip, since only the latter is practical when the node is far behind.
func (f *fetcher) requestMissingBlocks() {
	if f.missingBlock = f.findMissingBlock(); f.missingBlock == (protocol.Hash{}) {
		f.blockRetry.clear()
		f.runRetry.clear()
		return
	}
	chooseBlockSources, chooseRunSources := f.newSourceChooser(f.isSigner), f.newSourceChooser(f.isSigner)
	f.blockRetry.update(f.env, f.missingBlock, 0, 3*f.pacemaker.latency, func() {
		f.env.Send(&fetchRequest{BlockID: f.missingBlock}, chooseBlockSources(hedgeCount)...)
	})
	fromHeight := f.getRunHeight()
	f.runRetry.update(f.env, fromHeight, 0, f.pacemaker.getBaseTimeout(), func() {
		for _, id := range chooseRunSources(1) {
			f.sources[id.Index].runRequested = true
			f.env.Send(&protocol.BlockRequest{FromHeight: fromHeight}, id)
		}
	})
}

// requestAttestedBlock asks the voters for the attested block of the lowest view without a proposal, unless that
// arrives within half a block interval.
func (f *fetcher) requestAttestedBlock() {
	for view := f.views.current; view <= f.views.current+lookahead; view++ {
		id, found := f.views.findAttested(view)
		if !found || f.blocks.pending[id] != nil || f.views.getProposal(view) != nil {
			continue
		}
		r := f.views.rounds[view]
		f.attestedBlock = id
		f.attestedRetry.update(f.env, id, f.pacemaker.blockInterval/2, 2*f.pacemaker.latency, func() {
			f.env.Send(&fetchRequest{BlockID: id}, f.choosePeers(hedgeCount, r.voters[Notarize].Has)...)
		})
		return
	}
	f.attestedBlock = protocol.Hash{}
	f.attestedRetry.clear()
}

// getRunHeight returns the height of the next block to fetch. It skips the blocks that f+1 peers, and so
// an honest one, have deleted. Those are too old to affect any vote. One peer suffices for the blocks that the highest
// finalized block proves to be that old, because the remaining holders may be too few to confirm them.
func (f *fetcher) getRunHeight() uint64 {
	claims := make([]uint64, len(f.sources))
	for index := range f.sources {
		claims[index] = f.sources[index].lowestHeight
	}
	slices.Sort(claims)
	height := max(f.Chain.GetTip().Height+1, claims[len(claims)-max(1, min(f.getFaultBound()+1, f.getIntactCount()))])
	if block := f.blocks.pending[f.views.finalized.BlockID]; block != nil {
		sealedHeight := block.Header.ChainState.SealedHeight
		height = max(height, min(claims[len(claims)-1], sealedHeight-min(sealedHeight, f.RetainedHeights)))
	}
	return height
}

// newSourceChooser returns choosePeers for the repeats of one request. It applies isPreferred only on every other
// call, because the preferred peers may be faulty or have lost their disks.
func (f *fetcher) newSourceChooser(isPreferred func(index int) bool) func(count int) []peer.ID {
	hasPreference := false
	return func(count int) []peer.ID {
		hasPreference = !hasPreference
		return f.choosePeers(count, func(index int) bool { return !hasPreference || isPreferred(index) })
	}
}

// isSigner reports whether the node with index has signed the highest notarization.
func (f *fetcher) isSigner(index int) bool { return f.views.notarized.Quorum.Signers.Has(index) }

// findMissingBlock returns the ID of a notarized block that the node needs, or zero.
func (f *fetcher) findMissingBlock() protocol.Hash {
	heads := []protocol.Hash{f.views.finalized.BlockID, f.views.notarized.BlockID}
	proposal := f.views.getProposal(f.views.current)
	if proposal != nil {
		justified, _ := f.views.checkJustification(proposal)
		if justified {
			heads = append(heads, proposal.Header.Parent)
		}
	}
	for _, head := range heads {
		if _, missing, _ := f.blocks.listBranch(head); missing != (protocol.Hash{}) {
			return missing
		}
	}
	return protocol.Hash{}
}

func (f *fetcher) handleFetchRequest(sender peer.ID, request *fetchRequest) {
	if !f.peers.allowRequest(sender) {
		return
	}
	if pending := f.blocks.pending[request.BlockID]; pending != nil {
		f.env.Send(&fetchReply{Block: *pending.Block}, sender)
	} else if block := f.Chain.FindRecentBlock(request.BlockID); block != nil {
		f.env.Send(&fetchReply{Block: *block}, sender)
	}
}

func (f *fetcher) handleFetchReply(_ peer.ID, reply *fetchReply) {
	id := reply.Block.Header.ComputeID()
	if (id == f.missingBlock || id == f.attestedBlock) && reply.Block.CheckPayloadHash() == nil {
		f.blocks.addBlock(id, &reply.Block)
		f.onChange()
	}
}

func (f *fetcher) handleFinalizedBlocks(sender peer.ID, run *protocol.FinalizedBlocks) {
	if !f.sources[sender.Index].runRequested {
		return
	}
	f.sources[sender.Index].runRequested = false
	if len(run.Blocks) == 0 || run.Blocks[len(run.Blocks)-1].Header.Height <= f.Chain.GetTip().Height {
		return
	}
	if height := run.Blocks[0].Header.Height; height > f.getRunHeight() {
		if state := &f.sources[sender.Index]; height > state.lowestHeight {
			state.lowestHeight = height
			f.runRetry.clear()
			f.onChange()
		}
		return
	}
	f.appendRun(sender, run, f.getRunHeight, nil)
}

// appendRun verifies a non-empty run and, once that is confirmed, appends its blocks from getNextHeight on. It then calls
// onAppended, if not nil.
func (f *fetcher) appendRun(sender peer.ID, run *protocol.FinalizedBlocks, getNextHeight func() uint64, onAppended func()) {
	var finalization *Certificate
	apply := func() (isDone bool) {
		var blocks []*protocol.Block
		nextHeight := getNextHeight()
		for _, block := range run.Blocks {
			if block.Header.Height >= nextHeight {
				blocks = append(blocks, &block)
			}
		}
		switch {
		case len(blocks) == 0 || blocks[0].Header.Height != nextHeight:
			return true
		case nextHeight == f.Chain.GetTip().Height+1 && blocks[0].Header.Parent != f.Chain.GetTipID():
			f.env.Logger().Warn("refusing finalized blocks of another ledger with this genesis", "sender", sender, "height", nextHeight)
			return true
		case !f.confirmer.isConfirmed(finalization.Ballot):
			f.addMissingBlocks(blocks)
			return false
		}
		f.onCertificate(finalization)
		f.blocks.appendBlocks(blocks, finalization.Quorum)
		f.onChange()
		if onAppended != nil {
			onAppended()
		}
		return true
	}
	f.env.Go(func() { finalization = verifyRun(f.Committee, run) }, func() {
		if finalization != nil {
			claim := ballotClaim{finalization.Ballot, run.Blocks[len(run.Blocks)-1].Header.Height}
			f.confirmer.submitReply(&waitingReply{sender, runReplyKind, []ballotClaim{claim}, apply})
		}
	})
}

// addMissingBlocks takes the missing block and its ancestors from the blocks of a verified run whose finalization is not confirmed.
// Their IDs identify them, as in a fetchReply. That finalization may stay unconfirmed until this node votes again, for which it needs them.
func (f *fetcher) addMissingBlocks(blocks []*protocol.Block) {
	index := slices.IndexFunc(blocks, func(block *protocol.Block) bool { return block.Header.ComputeID() == f.missingBlock })
	if index < 0 {
		return
	}
	for _, block := range blocks[:index+1] {
		f.blocks.addBlock(block.Header.ComputeID(), block)
	}
	f.onChange()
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
