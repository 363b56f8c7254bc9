package ordering

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// maxEvidenceSignatures keeps a proposal within its message size in a network with large clusters.
const maxEvidenceSignatures = 16384

// BuildBlock returns the payload, Standing and totals of a child of ancestors, with the
// certificates of its batches. A new seal counts as work only if batches wait for the window.
func (o *Orderer) BuildBlock(ancestors []*protocol.Block) (block *protocol.Block, evidence []protocol.Certificate, hasWork bool) {
	parent := o.getParent(ancestors)
	block = &protocol.Block{Payload: o.selectSealingPayload(parent)}
	standing, err := o.Committee.ComputeStanding(parent, &block.Payload)
	if err != nil {
		o.env.Fail(fmt.Errorf("build block %d: %w", parent.Height+1, err))
		return block, nil, false
	}
	d := o.newDraft(ancestors, &standing)
	selected, isLimited := o.selectEntries(d)
	for _, e := range selected {
		block.Payload.Batches, evidence = append(block.Payload.Batches, e.certificate.Header), append(evidence, *e.certificate)
	}
	o.detectFailedAnticipation(parent)
	for _, header := range o.listImminentBatches() {
		if placeholder := (protocol.Certificate{Header: header}); !isLimited && d.addBatch(&placeholder) == nil {
			block.Payload.Batches, evidence = append(block.Payload.Batches, header), append(evidence, placeholder)
		}
	}
	block.Header = protocol.BlockHeader{Standing: standing, OrderedTransactions: d.orderedTransactions, OrderedBytes: d.orderedBytes}
	return block, evidence, len(selected) > 0 || len(block.Payload.Decisions) > 0 || isLimited && block.Payload.Seal != nil
}

// selectSealingPayload returns the seal, decisions and silence reports that apply after parent.
func (o *Orderer) selectSealingPayload(parent *protocol.BlockHeader) protocol.Payload {
	payload, standing := protocol.Payload{SilenceReports: o.Sealer.ListSilenceReports(parent)}, parent.Standing
	if seal := o.Sealer.GetLatestSeal(); seal.Header.Height > standing.SealedHeight && seal.Header.Height <= parent.Height {
		payload.Seal, standing = &seal, standing.ApplySeal(seal.Header.Height)
	}
	for _, certified := range o.Sealer.ListDecisions() {
		if decision := certified.Decision; len(payload.Decisions) < protocol.MaxBlockDecisions && decision.Height <= parent.Height && standing.Allows(decision) {
			payload.Decisions, standing = append(payload.Decisions, certified), standing.ApplyDecision(decision, parent.Height+1)
		}
	}
	return payload
}

// selectEntries fills d in the pool's fair order and returns the entries oldest first. It stops at
// the first entry that does not fit, so that small batches cannot starve large ones.
func (o *Orderer) selectEntries(d *draft) (selected []*entry, isLimited bool) {
	signatureCount := 0
	orderable := slices.DeleteFunc(slices.Clone(o.pool.queue), func(e *entry) bool {
		return d.isDuplicate(e.certificate.Header) || !d.allowsExpiry(e.certificate.Header.ExpiryHeight)
	})
	deferred := o.pacer.findDeferred(d.parent.Height+1, orderable)
	for _, e := range orderable {
		if deferred[e] {
			continue
		}
		err := d.addBatch(e.certificate)
		if err == nil {
			selected = append(selected, e)
			signatureCount += len(e.certificate.Collectors) + len(e.certificate.Executors)
		}
		if isLimited = isFull(err) || signatureCount >= maxEvidenceSignatures; isLimited {
			break
		}
	}
	slices.SortStableFunc(selected, func(a, b *entry) int { return a.arrivedAt.Compare(b.arrivedAt) })
	return selected, isLimited
}
