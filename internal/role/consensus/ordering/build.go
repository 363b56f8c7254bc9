package ordering

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// maxCertificateSignatures keeps a proposal within its message size in a network with large clusters.
const maxCertificateSignatures = 16384

// BuildBlock returns the payload, ChainState and totals of a child of ancestors, with its
// attachments. A new seal counts as work only if batches wait for the window.
func (o *Orderer) BuildBlock(ancestors []*protocol.Block) (block *protocol.Block, attachments protocol.Attachments, hasWork bool) {
	parent := o.getParent(ancestors)
	seal, skipped := o.selectSeal(parent)
	block, attachments.SkippedResults = &protocol.Block{Payload: o.selectSealingPayload(parent, seal)}, skipped
	chainState, err := o.Committee.Chain().ComputeChainState(parent, &block.Payload)
	if err == nil {
		chainState.ResultPeaks, err = o.Committee.Accumulator().ComputeResultPeaks(&parent.ChainState, seal, skipped)
	}
	if err != nil {
		o.env.Fail(fmt.Errorf("build block %d: %w", parent.Height+1, err))
		return block, attachments, false
	}
	d := o.newDraft(ancestors, &chainState)
	pooled, imminent := o.listCandidates(d)
	selected, isLimited := selectEntries(d, pooled)
	addEntry := func(e *entry) {
		block.Payload.Batches = append(block.Payload.Batches, e.certificate.Header)
		attachments.BatchCertificates = append(attachments.BatchCertificates, *e.certificate)
	}
	for _, e := range selected {
		addEntry(e)
	}
	for _, e := range imminent {
		if !isLimited && d.addBatch(e.certificate) == nil {
			addEntry(e)
		}
	}
	block.Header = protocol.BlockHeader{ChainState: chainState, OrderedTransactions: d.orderedTransactions, OrderedBytes: d.orderedBytes}
	// A block whose draw must wait for a seal collects more batches, so that the heights do not outrun their draws.
	sealedHeight := max(chainState.SealedHeight, o.Sealer.GetLatestSeal().Header.Height)
	isDue := isLimited || !o.Committee.Chain().ExceedsDrawnHeights(parent.Height+1, sealedHeight)
	return block, attachments, len(selected) > 0 && isDue || len(block.Payload.Decisions) > 0 || isLimited && block.Payload.Seal != nil
}

// selectSeal returns the highest seal that a child of parent can have, or nil, and the results that it skips.
func (o *Orderer) selectSeal(parent *protocol.BlockHeader) (seal *protocol.Seal, skipped []protocol.ResultHeader) {
	latest, nextHeight := o.Sealer.GetLatestSeal(), parent.ChainState.SealedHeight+1
	if latest.Header.Height < nextHeight || latest.Header.Height > parent.Height {
		return nil, nil
	}
	if latest.Header.Height == nextHeight || !o.Committee.Accumulator().IsEnabled() {
		return &latest, nil
	}
	for _, next := range o.Sealer.ListSeals(nextHeight, nextHeight+protocol.MaxSkippedResults) {
		if seal != nil {
			skipped = append(skipped, seal.Header)
		}
		seal = &next
	}
	return seal, skipped
}

// selectSealingPayload returns seal, which may be nil, with the decisions and silence reports that apply after parent.
func (o *Orderer) selectSealingPayload(parent *protocol.BlockHeader, seal *protocol.Seal) protocol.Payload {
	payload, chainState := protocol.Payload{Seal: seal, DemotionReports: o.Sealer.ListDemotionReports(parent)}, parent.ChainState
	if seal != nil {
		chainState = chainState.ApplySeal(seal.Header.Height)
	}
	for _, certified := range o.Sealer.ListDecisions() {
		if certified.Decision.Kind == protocol.EndEpoch && !o.Committee.Accumulator().CanEndEpoch(parent, chainState.SealedHeight) {
			continue
		}
		if len(payload.Decisions) == protocol.MaxBlockDecisions || certified.Decision.Height > parent.Height {
			continue
		}
		if next, isAllowed := o.Committee.Chain().ApplyDecision(chainState, certified.Decision, parent.Height+1); isAllowed {
			payload.Decisions, chainState = append(payload.Decisions, certified), next
		}
	}
	return payload
}

// listCandidates returns the entries of the pool, and placeholders for the imminent batches, that d may order
// and that the pacer does not defer.
func (o *Orderer) listCandidates(d *draft) (pooled, imminent []*entry) {
	candidates := slices.Clone(o.pool.queue)
	for _, header := range o.listImminentBatches() {
		candidates = append(candidates, &entry{certificate: &protocol.Certificate{Header: header}})
	}
	candidates = slices.DeleteFunc(candidates, func(e *entry) bool {
		return d.isDuplicate(e.certificate.Header) || !d.allowsExpiry(e.certificate.Header.ExpiryHeight)
	})
	parentAgeMs := max(uint64(o.env.Now().UnixMilli()), d.parent.TimeMs) - d.parent.TimeMs
	// An epoch starts with a backlog, and with no usage that would entitle its authors to more than the common budget.
	if o.Committee.Epoch > 0 && d.parent.Height-o.Committee.GetBaseHeight() < epochStartHeights {
		parentAgeMs = max(parentAgeMs, epochStartAgeMs)
	}
	deferred := o.pacer.findDeferred(d.parent.Height+1, parentAgeMs, candidates)
	for _, e := range candidates {
		switch {
		case deferred[e]:
		case isPlaceholder(e.certificate):
			imminent = append(imminent, e)
		default:
			pooled = append(pooled, e)
		}
	}
	return pooled, imminent
}

// selectEntries fills d in the pool's fair order and returns the entries oldest first. It stops at
// the first entry that does not fit, so that small batches cannot starve large ones.
func selectEntries(d *draft, pooled []*entry) (selected []*entry, isLimited bool) {
	signatureCount := 0
	for _, e := range pooled {
		err := d.addBatch(e.certificate)
		if err == nil {
			selected = append(selected, e)
			signatureCount += len(e.certificate.Collectors) + len(e.certificate.Executors)
		}
		if isLimited = isFull(err) || signatureCount >= maxCertificateSignatures; isLimited {
			break
		}
	}
	slices.SortStableFunc(selected, func(a, b *entry) int { return a.arrivedAt.Compare(b.arrivedAt) })
	return selected, isLimited
}
