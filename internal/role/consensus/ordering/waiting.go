package ordering

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxWaitingBlocks covers the proposals of all the views that the engine verifies ahead.
	maxWaitingBlocks = 32
	// A certificate is late after minLateIntervals block intervals, and not before a quorum's votes could have come.
	minLateIntervals = 2
	// Up to maxRequestedCertificates late certificates of a proposal are requested from voterFanout nodes that have
	// voted for it, or else from requestFanout random ones.
	maxRequestedCertificates   = 8
	voterFanout, requestFanout = 2, 6
)

// waitingBlock is a proposal that is valid once the pool has a certificate for each of batches.
type waitingBlock struct {
	view    protocol.View
	batches []protocol.BatchHeader
	parent  *protocol.BlockHeader
	done    func(error)
}

func (o *Orderer) getLateDelay() time.Duration {
	return max(o.Consensus.GetQuorumRoundTrip()*5/4, minLateIntervals*o.getBlockInterval())
}

// awaitCertificates requests the certificates of block once they are late, and rejects it after as long again.
func (o *Orderer) awaitCertificates(block *waitingBlock) {
	o.waitingBlocks = append(o.waitingBlocks[max(len(o.waitingBlocks)+1-maxWaitingBlocks, 0):], block)
	o.env.After(o.getLateDelay(), func() { o.requestCertificates(block) })
	o.env.After(2*o.getLateDelay(), func() {
		if len(block.batches) > 0 {
			o.waitingBlocks = slices.DeleteFunc(o.waitingBlocks, func(other *waitingBlock) bool {
				return other == block
			})
			if o.Consensus.GetNotarizedView() < block.view {
				o.failures.chargeFailure(o.Chain.GetTip().Height)
			}
			block.done(fmt.Errorf("%d announced batches have no certificate", len(block.batches)))
		}
	})
	o.releaseWaitingBlocks()
}

// watchAnticipation charges the budget if a proposal with placeholders in view is not notarized within the late delay
// and one round trip, which is the least that a proposal takes if a quorum needs requested certificates. Every node sees
// that, also if the author has sent it the certificates and withheld them from others.
func (o *Orderer) watchAnticipation(view protocol.View) {
	o.env.After(o.getLateDelay()+o.Consensus.GetQuorumRoundTrip(), func() {
		if o.Consensus.GetNotarizedView() < view {
			o.failures.chargeDelay(o.Chain.GetTip().Height)
		}
	})
}

// requestCertificates asks other consensus nodes for the certificates that block lacks, unless f+1 votes stand in for
// them. When an author or an assembler fails after the announcement, only the other sites have the certificate.
func (o *Orderer) requestCertificates(block *waitingBlock) {
	if len(block.batches) == 0 {
		return
	}
	o.lateCertificates.Inc()
	peers, fanout := o.Consensus.ListVoters(block.view), voterFanout
	if len(peers) > o.Committee.GetFaultBound(peer.Consensus) || o.Consensus.GetNotarizedView() >= block.view {
		return
	}
	if len(peers) == 0 {
		peers = slices.DeleteFunc(o.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool {
			return id == o.env.Self()
		})
		fanout = requestFanout
	}
	o.env.Random().Shuffle(len(peers), func(a, b int) { peers[a], peers[b] = peers[b], peers[a] })
	for _, header := range block.batches[:min(len(block.batches), maxRequestedCertificates)] {
		o.env.Send(&protocol.CertificateRequest{Header: header}, peers[:min(len(peers), fanout)]...)
	}
}

// handleCertificateRequest sends each certificate at most once to each node.
func (o *Orderer) handleCertificateRequest(sender peer.ID, request *protocol.CertificateRequest) {
	e := o.pool.entries[request.Header]
	if e == nil || e.requesters.Has(sender.Index) {
		return
	}
	e.requesters.Set(sender.Index)
	o.env.Send(&protocol.CertificateNotice{Certificate: *e.certificate}, sender)
}

func (o *Orderer) releaseWaitingBlocks() {
	var released []*waitingBlock
	o.waitingBlocks = slices.DeleteFunc(o.waitingBlocks, func(block *waitingBlock) bool {
		block.batches = slices.DeleteFunc(block.batches, func(header protocol.BatchHeader) bool {
			return o.hasCertificate(header, block.parent)
		})
		if len(block.batches) == 0 {
			released = append(released, block)
		}
		return len(block.batches) == 0
	})
	for _, block := range released {
		block.done(nil)
	}
}

// hasCertificate reports whether the pool has a certificate for header that is valid in a child of parent.
// It may have other signers than the leader's, since each site assembles its own.
func (o *Orderer) hasCertificate(header protocol.BatchHeader, parent *protocol.BlockHeader) bool {
	e := o.pool.entries[header]
	return e != nil && o.Committee.Batches().CheckHolders(e.certificate, &parent.ChainState) == nil
}
