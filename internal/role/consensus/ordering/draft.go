package ordering

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

var (
	errBlockFull  = fmt.Errorf("%w batch: the block would exceed MaxBlockBatches or MaxBlockTransactions", protocol.ErrInvalid)
	errWindowFull = fmt.Errorf("%w batch: the unsealed work would exceed the window", protocol.ErrInvalid)
	errEpochEnded = fmt.Errorf("%w batch: the epoch has ended", protocol.ErrInvalid)
	errDuplicate  = fmt.Errorf("%w batch: it is already ordered", protocol.ErrInvalid)
)

// draft applies the rules for batches one at a time, for the leader and for voters alike.
type draft struct {
	orderer        *Orderer
	parent, sealed *protocol.BlockHeader
	// included holds the batches of the draft and of its unfinalized ancestors.
	included                          map[protocol.BatchHeader]struct{}
	batchCount                        int
	orderedTransactions, orderedBytes uint64
	hasEpochEnded                     bool
}

func (o *Orderer) getParent(ancestors []*protocol.Block) *protocol.BlockHeader {
	return o.getHeader(ancestors, o.Chain.GetTip().Height+uint64(len(ancestors)))
}

// newDraft starts a child of ancestors that has chainState.
func (o *Orderer) newDraft(ancestors []*protocol.Block, chainState *protocol.ChainState) *draft {
	parent := o.getParent(ancestors)
	d := &draft{
		orderer: o, parent: parent, sealed: o.getHeader(ancestors, chainState.SealedHeight), included: map[protocol.BatchHeader]struct{}{},
		orderedTransactions: parent.OrderedTransactions, orderedBytes: parent.OrderedBytes, hasEpochEnded: chainState.EndHeight > 0,
	}
	for _, ancestor := range ancestors {
		for _, header := range ancestor.Payload.Batches {
			d.included[header] = struct{}{}
		}
	}
	return d
}

// addBatch adds the batch of certificate, or returns the rule that it breaks. It verifies no
// signature.
func (d *draft) addBatch(certificate *protocol.Certificate) error {
	header, height, committee := certificate.Header, d.parent.Height+1, d.orderer.Committee
	if d.hasEpochEnded {
		return errEpochEnded
	}
	if d.isDuplicate(header) {
		return errDuplicate
	}
	if !d.allowsExpiry(header.ExpiryHeight) {
		return fmt.Errorf("%w batch: ExpiryHeight=%d, expected %d to %d", protocol.ErrInvalid, header.ExpiryHeight, height, height+protocol.MaxBatchLifetime)
	}
	if err := d.checkCertificate(certificate); err != nil {
		return err
	}
	transactions, bytes := d.orderedTransactions+uint64(header.TransactionCount), d.orderedBytes+uint64(header.ByteCount)
	if d.batchCount == protocol.MaxBlockBatches || transactions-d.parent.OrderedTransactions > protocol.MaxBlockTransactions {
		return errBlockFull
	}
	if transactions-d.sealed.OrderedTransactions > committee.Parameters.WindowTransactions || bytes-d.sealed.OrderedBytes > committee.Parameters.WindowBytes {
		return errWindowFull
	}
	d.included[header] = struct{}{}
	d.batchCount, d.orderedTransactions, d.orderedBytes = d.batchCount+1, transactions, bytes
	return nil
}

// checkCertificate checks the header and, unless certificate is a placeholder, the holders.
func (d *draft) checkCertificate(certificate *protocol.Certificate) error {
	if isPlaceholder(certificate) {
		return d.orderer.Committee.Batches().CheckHeader(&certificate.Header)
	}
	return d.orderer.Committee.Batches().CheckHolders(certificate, &d.parent.ChainState)
}

func (d *draft) isDuplicate(header protocol.BatchHeader) bool {
	_, isIncluded := d.included[header]
	return isIncluded || d.orderer.isOrdered(header)
}

func (d *draft) allowsExpiry(expiryHeight uint64) bool {
	return expiryHeight > d.parent.Height && expiryHeight <= d.parent.Height+1+protocol.MaxBatchLifetime
}

func isFull(err error) bool { return errors.Is(err, errBlockFull) || errors.Is(err, errWindowFull) }

// isPlaceholder reports whether certificate only names a batch, whose certificate each voter must get by itself.
func isPlaceholder(certificate *protocol.Certificate) bool {
	return len(certificate.Collectors)+len(certificate.Executors) == 0
}
