package ordering

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

const (
	// maxWaitingBlocks covers the proposals of all the views that the engine verifies ahead.
	maxWaitingBlocks = 32
	// A certificate is late if a proposal waits maxWaitIntervals block intervals for it.
	maxWaitIntervals = 2
)

// waitingBlock is a proposal that is valid once the pool has a certificate for each of batches.
type waitingBlock struct {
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
		}
	})
	o.releaseWaitingBlocks()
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
		block.batches = slices.DeleteFunc(block.batches, func(header protocol.BatchHeader) bool { return o.hasCertificate(header, block.parent) })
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
