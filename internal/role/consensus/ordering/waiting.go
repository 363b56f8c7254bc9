package ordering

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxWaitingBlocks covers the proposals of all the views that the engine verifies ahead.
	maxWaitingBlocks = 32
	// A certificate is late if a proposal waits maxWaitIntervals block intervals for it.
	maxWaitIntervals = 2
	// Up to maxRequestedCertificates late certificates of a proposal are requested from requestFanout random
	// nodes. If a quarter of all nodes can answer, the request succeeds in about 97% of the cases.
	maxRequestedCertificates, requestFanout = 8, 12
)

// waitingBlock is a proposal that is valid once the pool has a certificate for each of batches.
type waitingBlock struct {
	view    uint64
	batches []protocol.BatchHeader
	parent  *protocol.BlockHeader
	onValid func()
}

func (o *Orderer) awaitCertificates(block *waitingBlock) {
	o.waitingBlocks = append(o.waitingBlocks[max(len(o.waitingBlocks)+1-maxWaitingBlocks, 0):], block)
	o.env.After(maxWaitIntervals*o.getBlockInterval(), func() {
		if len(block.batches) > 0 {
			o.lateCertificates.Inc()
			o.failures.chargeBlock(block.parent.Height+1, o.Chain.GetTip().Height)
			o.requestCertificates(block)
		}
	})
	o.releaseWaitingBlocks()
}

// requestCertificates asks other consensus nodes for the certificates that block lacks. When an author or an
// assembler fails after the announcement, only the other sites have the certificate.
func (o *Orderer) requestCertificates(block *waitingBlock) {
	peers := slices.DeleteFunc(o.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == o.env.Self() })
	o.env.Random().Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	for _, header := range block.batches[:min(len(block.batches), maxRequestedCertificates)] {
		o.env.Send(&protocol.CertificateRequest{Header: header}, peers[:min(len(peers), requestFanout)]...)
	}
}

// handleCertificateRequest sends each certificate at most once to each node. It also charges the budget if the
// batch's proposal still lacks a quorum. Otherwise an author could delay every block of the leaders to which it does
// send its certificates.
func (o *Orderer) handleCertificateRequest(sender peer.ID, request *protocol.CertificateRequest) {
	e := o.pool.entries[request.Header]
	if e == nil || e.requesters.Has(sender.Index) {
		return
	}
	e.requesters.Set(sender.Index)
	o.env.Send(&protocol.CertificateNotice{Certificate: *e.certificate}, sender)
	if e.proposedView > o.GetNotarizedView() {
		o.failures.chargeBlock(o.anticipating.Height, o.Chain.GetTip().Height)
	}
}

func (o *Orderer) isAwaited(header protocol.BatchHeader) bool {
	return slices.ContainsFunc(o.waitingBlocks, func(block *waitingBlock) bool { return slices.Contains(block.batches, header) })
}

// detectFailedAnticipation charges the budget if a child of parent replaces a proposal with a placeholder.
// An author that sends its certificates to less than a quorum makes none of those nodes wait.
func (o *Orderer) detectFailedAnticipation(parent *protocol.BlockHeader) {
	if parent.Height < o.anticipating.Height {
		o.failures.chargeBlock(o.anticipating.Height, o.Chain.GetTip().Height)
	}
}

func (o *Orderer) releaseWaitingBlocks() {
	var released []*waitingBlock
	o.waitingBlocks = slices.DeleteFunc(o.waitingBlocks, func(block *waitingBlock) bool {
		block.batches = slices.DeleteFunc(block.batches, func(header protocol.BatchHeader) bool {
			isCertified := o.hasCertificate(header, block.parent)
			if isCertified {
				o.pool.entries[header].proposedView = block.view
			}
			return isCertified
		})
		if len(block.batches) == 0 {
			released = append(released, block)
		}
		return len(block.batches) == 0
	})
	for _, block := range released {
		block.onValid()
	}
}

// hasCertificate reports whether the pool has a certificate for header that is valid in a child of parent.
// It may have other signers than the leader's, since each site assembles its own.
func (o *Orderer) hasCertificate(header protocol.BatchHeader, parent *protocol.BlockHeader) bool {
	e := o.pool.entries[header]
	return e != nil && o.Committee.CheckHolders(e.certificate, &parent.ChainState) == nil
}
