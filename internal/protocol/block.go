package protocol

import (
	"github.com/remint/remint/internal/wire"
)

// View numbers the rounds of consensus. It is a defined type so that the compiler rejects a height, a
// uint64, in place of a view, and the reverse.
type View uint64

// BlockHeader is the part of a block that its ID covers directly.
type BlockHeader struct {
	View   View
	Height uint64
	Parent Hash
	TimeMs uint64
	// OrderedTransactions and OrderedBytes are the totals of all blocks up to this one.
	OrderedTransactions, OrderedBytes uint64
	// ChainState is the state of the chain after this block.
	ChainState  ChainState
	PayloadHash Hash
}

// Code implements wire.Coder.
func (h *BlockHeader) Code(c *wire.Codec) {
	wire.Uint(c, &h.View)
	wire.Uint(c, &h.Height)
	h.Parent.Code(c)
	wire.Uint(c, &h.TimeMs)
	wire.Uint(c, &h.OrderedTransactions)
	wire.Uint(c, &h.OrderedBytes)
	h.ChainState.Code(c)
	h.PayloadHash.Code(c)
}

// ComputeID returns the block ID.
func (h *BlockHeader) ComputeID() Hash { return HashValue(DomainBlockHeader, h) }

// Payload is what a block adds to the chain. Its proposal also has Attachments.
type Payload struct {
	Batches []BatchHeader
	// Seal, if present, raises ChainState.SealedHeight.
	Seal      *Seal
	Decisions []CertifiedDecision
	// DemotionReports is empty, or holds the executors' reports that replace ChainState.Demoted.
	DemotionReports []DemotionReport
}

// Code implements wire.Coder.
func (p *Payload) Code(c *wire.Codec) {
	wire.List(c, &p.Batches, MaxBlockBatches)
	wire.Optional(c, &p.Seal)
	wire.List(c, &p.Decisions, MaxBlockDecisions)
	wire.List(c, &p.DemotionReports, MaxRoleSize)
}

// CountTransactions returns the number of transactions in Batches.
func (p *Payload) CountTransactions() (transactionCount int) {
	for _, batch := range p.Batches {
		transactionCount += batch.TransactionCount
	}
	return transactionCount
}

// ComputeHash returns the PayloadHash of the block.
func (p *Payload) ComputeHash() Hash { return HashValue(DomainBlockPayload, p) }

// Block is one height of the ordered chain.
type Block struct {
	Header  BlockHeader
	Payload Payload
}

// Code implements wire.Coder.
func (b *Block) Code(c *wire.Codec) {
	b.Header.Code(c)
	b.Payload.Code(c)
}

// CheckPayloadHash checks the payload against the header.
func (b *Block) CheckPayloadHash() error {
	if b.Payload.ComputeHash() != b.Header.PayloadHash {
		return newInvalidError("block %d: the payload does not match the header", b.Header.Height)
	}
	return nil
}

// MakeGenesisBlock returns the block at height 0, in view 0.
func (c *Committee) MakeGenesisBlock() *Block {
	block := &Block{Header: BlockHeader{Parent: c.GenesisHash, TimeMs: c.TimeMs}}
	block.Header.PayloadHash = block.Payload.ComputeHash()
	return block
}

// EncodeFinalize returns the vote whose quorum finalizes a block and its ancestors.
func (s Statements) EncodeFinalize(view View, blockID Hash) []byte {
	return s.Encode(DomainFinalize, blockID, uint64(view))
}

// VerifyFinalization checks that a quorum finalized header.
func (s SignatureChecker) VerifyFinalization(header *BlockHeader, finalization QuorumSignature) error {
	return s.VerifyQuorum(s.committee.Statements().EncodeFinalize(header.View, header.ComputeID()), finalization)
}
