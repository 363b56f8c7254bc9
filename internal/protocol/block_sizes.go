package protocol

import (
	"encoding/binary"

	"github.com/remint/remint/internal/wire/bitmap"
)

// Upper bounds on encodings, from which every limit on a stored or transmitted block is derived. They follow from the
// limits of the decoders, so they hold for any application and rules.
const (
	// MaxSealedHeadBytes bounds a SealedBlock without its Effects.
	MaxSealedHeadBytes = maxSealRecordBytes + maxOrderedBlockBytes
	// MaxChunkEffectsBytes bounds a ChunkEffects.
	MaxChunkEffectsBytes = MaxChunkTransactions*maxTransactionEffectsBytes + maxSystemBytes
	// MaxSealedBlockBytes bounds a SealedBlock. It is about 3 GB, so nothing may allocate it in advance.
	MaxSealedBlockBytes = MaxSealedHeadBytes + MaxBlockTransactions*maxTransactionEffectsBytes + maxSystemBytes
)

// maxTransactionWrites bounds the distinct keys that an operation writes. A sponsored resale with 8 royalty payees has the most:
// 8 for its nonce, 2 for the spending of limited keys, 13 accounts, up to 7 records and the counters of those accounts and the item.
const maxTransactionWrites = 44

// maxSystemWrites bounds those of the payout and of the migration step, which only the first chunk of a block has.
// A step writes more than 160 keys only in a chunk whose unused transactions leave space for them.
const maxSystemWrites = maxPayoutAccounts + 160

const (
	maxIntegerBytes = binary.MaxVarintLen64
	// maxFixedBytes covers the hashes, integers and signatures of a header, a chunk or a decision.
	maxFixedBytes = 256

	maxBitmapBytes        = maxIntegerBytes + bitmap.MaxBits/8
	maxNodeSignatureBytes = maxIntegerBytes + len(NodeSignature{}.Signature)
	maxQuorumBytes        = maxBitmapBytes + len(QuorumSignature{}.Signature)
	maxBatchHeaderBytes   = 2*len(nonIntegerMarker) + 5*maxIntegerBytes + len(Hash{})
	maxSealBytes          = maxFixedBytes + 2*maxBitmapBytes

	maxSealRecordBytes = maxSealBytes + MaxBlockBatches*maxFixedBytes + MaxRoleSize*maxNodeSignatureBytes +
		maxApprovalGroups*maxQuorumBytes
	// The last term is a signed bitmap from each member of a role.
	maxOrderedBlockBytes = maxFixedBytes + 3*maxBitmapBytes + (MaxVoids+maxBudgetVoids+maxPeakVoids+1)*2*maxIntegerBytes +
		MaxBlockBatches*maxBatchHeaderBytes + maxSealBytes + MaxBlockDecisions*(maxFixedBytes+maxQuorumBytes) +
		MaxRoleSize*(maxIntegerBytes+maxBitmapBytes+maxNodeSignatureBytes)

	// A Write has the old and the new value.
	maxWriteBytes = StateKeySize + 3*maxIntegerBytes + 2*MaxStateValueBytes
	// In the worst case each transaction has its own batch and chunk, which maxFixedBytes covers with its outcome.
	maxTransactionEffectsBytes = maxFixedBytes + MaxTransactionBytes + maxTransactionWrites*maxWriteBytes
	maxSystemBytes             = maxSystemWrites * maxWriteBytes
)
