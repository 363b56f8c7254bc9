package ordering

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// maxCertificateSignatures keeps a proposal within its message size in a network with large clusters.
const maxCertificateSignatures = 16384

// BuildBlock returns the payload, ChainState and totals of a child of ancestors, with the
// certificates of its batches. A new seal counts as work only if batches wait for the window.
func (o *Orderer) BuildBlock(ancestors []*protocol.Block) (block *protocol.Block, batchCertificates []protocol.Certificate, hasWork bool) {
	parent := o.getParent(ancestors)
	block = &protocol.Block{Payload: o.selectSealingPayload(parent)}
	chainState, err := o.Committee.ComputeChainState(parent, &block.Payload)
	if err != nil {
		o.env.Fail(fmt.Errorf("build block %d: %w", parent.Height+1, err))
		return block, nil, false
	}
	d := o.newDraft(ancestors, &chainState)
	pooled, imminent := o.listCandidates(d)
	selected, isLimited := selectEntries(d, pooled)
	for _, e := range selected {
		block.Payload.Batches, batchCertificates = append(block.Payload.Batches, e.certificate.Header), append(batchCertificates, *e.certificate)
	}
	for _, e := range imminent {
		if !isLimited && d.addBatch(e.certificate) == nil {
			block.Payload.Batches, batchCertificates = append(block.Payload.Batches, e.certificate.Header), append(batchCertificates, *e.certificate)
		}
	}
	block.Header = protocol.BlockHeader{ChainState: chainState, OrderedTransactions: d.orderedTransactions, OrderedBytes: d.orderedBytes}
	return block, batchCertificates, len(selected) > 0 || len(block.Payload.Decisions) > 0 || isLimited && block.Payload.Seal != nil
}

// selectSealingPayload returns the seal, decisions and silence reports that apply after parent.
func (o *Orderer) selectSealingPayload(parent *protocol.BlockHeader) protocol.Payload {
	payload, chainState := protocol.Payload{DemotionReports: o.Sealer.ListDemotionReports(parent)}, parent.ChainState
	if seal := o.Sealer.GetLatestSeal(); seal.Header.Height > chainState.SealedHeight && seal.Header.Height <= parent.Height {
		payload.Seal, chainState = &seal, chainState.ApplySeal(seal.Header.Height)
	}
	for _, certified := range o.Sealer.ListDecisions() {
		if decision := certified.Decision; len(payload.Decisions) < protocol.MaxBlockDecisions && decision.Height <= parent.Height && chainState.Allows(decision) {
			payload.Decisions, chainState = append(payload.Decisions, certified), chainState.ApplyDecision(decision, parent.Height+1)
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
