package ordering

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire"
)

// sealKey identifies a seal together with its signature.
type sealKey struct {
	resultID  protocol.Hash
	signature bls.Signature
}

func makeSealKey(seal *protocol.Seal) sealKey {
	return sealKey{seal.Header.ComputeID(), seal.Signature}
}

// RememberSeal notes that seal is verified.
func (o *Orderer) RememberSeal(seal *protocol.Seal) {
	o.verifiedSeals[seal.Header.Height%recentSealCount] = makeSealKey(seal)
}

// VerifyBlock checks block as a child of ancestors, and calls done with the result in a later
// event. It verifies no certificate of a batch for which the pool has a valid one. If block lacks only
// the certificates of placeholders, it calls onWaiting, and calls done when those arrive or are overdue.
func (o *Orderer) VerifyBlock(ancestors []*protocol.Block, block *protocol.Block, attachments protocol.Attachments, onWaiting func(), done func(error)) {
	batchCertificates := attachments.BatchCertificates
	if err := o.checkRules(ancestors, block, &attachments); err != nil {
		o.env.After(0, func() { done(err) })
		return
	}
	var unverified []*protocol.Certificate
	waiting := &waitingBlock{view: block.Header.View, parent: o.getParent(ancestors), done: done}
	if slices.ContainsFunc(batchCertificates, func(c protocol.Certificate) bool { return isPlaceholder(&c) }) {
		o.watchAnticipation(block.Header.View)
	}
	for index, certificate := range batchCertificates {
		o.batchProposedAt = o.env.Now()
		switch {
		case o.hasCertificate(certificate.Header, waiting.parent):
		case isPlaceholder(&certificate):
			waiting.batches = append(waiting.batches, certificate.Header)
		default:
			unverified = append(unverified, &batchCertificates[index])
		}
		e := o.pool.entries[certificate.Header]
		if e == nil {
			continue
		}
		if !e.proposed {
			o.proposalTimer.Observe(o.env.Now().Sub(e.arrivedAt))
		}
		e.proposed, e.watch.isProposed = true, true
	}
	seal := block.Payload.Seal
	if seal != nil && o.verifiedSeals[seal.Header.Height%recentSealCount] == makeSealKey(seal) {
		seal = nil
	}
	var err error
	o.env.Go(func() { err = verifySignatures(o.Committee, &block.Payload, unverified, seal) }, func() {
		if err != nil || len(waiting.batches) == 0 {
			done(err)
			return
		}
		trace.Record(o.env, trace.CertificateMissing, block.Header.Height, "author", waiting.batches[len(waiting.batches)-1].Author)
		onWaiting()
		o.awaitCertificates(waiting)
	})
}

func verifySignatures(committee *protocol.Committee, payload *protocol.Payload, certificates []*protocol.Certificate, seal *protocol.Seal) error {
	if err := committee.Signatures().VerifyCertificates(certificates...); err != nil {
		return err
	}
	if err := committee.Signatures().VerifyPayload(payload); err != nil || seal == nil {
		return err
	}
	return committee.Signatures().VerifySeal(seal)
}

// computeResultPeaks returns the ResultPeaks that block must have. Its seal, if any, is at most at the parent's height.
func (o *Orderer) computeResultPeaks(ancestors []*protocol.Block, block *protocol.Block, attachments *protocol.Attachments) ([]protocol.Hash, error) {
	if attachments.IsAttested {
		return block.Header.ChainState.ResultPeaks, nil
	}
	seal := block.Payload.Seal
	if seal != nil && o.Committee.Accumulator().IsEnabled() {
		if err := o.checkSealLineage(ancestors, &seal.Header, attachments.SkippedResults); err != nil {
			return nil, err
		}
	}
	return o.Committee.Accumulator().ComputeResultPeaks(&o.getParent(ancestors).ChainState, seal, attachments.SkippedResults)
}

// checkRules checks everything except signatures.
func (o *Orderer) checkRules(ancestors []*protocol.Block, block *protocol.Block, attachments *protocol.Attachments) error {
	header, batches, batchCertificates := &block.Header, block.Payload.Batches, attachments.BatchCertificates
	chainState, err := o.Committee.Chain().ComputeChainState(o.getParent(ancestors), &block.Payload)
	if err == nil {
		chainState.ResultPeaks, err = o.computeResultPeaks(ancestors, block, attachments)
	}
	if err != nil {
		return err
	}
	if chainState.EndHeight == header.Height && !o.Committee.Accumulator().CanEndEpoch(o.getParent(ancestors), chainState.SealedHeight) {
		return fmt.Errorf("%w end of the epoch: Height=%d and SealedHeight=%d, expected at most %d heights between them",
			protocol.ErrInvalid, header.Height, chainState.SealedHeight, protocol.MaxOmittedHeights)
	}
	if !bytes.Equal(wire.Encode(&chainState), wire.Encode(&header.ChainState)) {
		return fmt.Errorf("%w block: its ChainState does not follow from the parent's", protocol.ErrInvalid)
	}
	if err := o.checkDecisions(&block.Payload, attachments.IsAttested); err != nil {
		return err
	}
	if len(batchCertificates) != len(batches) {
		return fmt.Errorf("%w proposal: %d certificates for %d batches", protocol.ErrInvalid, len(batchCertificates), len(batches))
	}
	d := o.newDraft(ancestors, &chainState)
	for index := range batchCertificates {
		if batchCertificates[index].Header != batches[index] {
			return fmt.Errorf("%w proposal: certificate %d is for another batch", protocol.ErrInvalid, index)
		}
		if err := d.addBatch(&batchCertificates[index]); err != nil {
			return fmt.Errorf("index %d: %w", index, err)
		}
	}
	if header.OrderedTransactions != d.orderedTransactions || header.OrderedBytes != d.orderedBytes {
		return fmt.Errorf("%w totals: OrderedTransactions=%d and OrderedBytes=%d, expected %d and %d",
			protocol.ErrInvalid, header.OrderedTransactions, header.OrderedBytes, d.orderedTransactions, d.orderedBytes)
	}
	return nil
}
