package blockstore

import (
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// MaxGroupChunks bounds the chunks of the blocks that are loaded or committed together, unless a single block has more.
const MaxGroupChunks = 128

// Sealed is a verified sealed block. It is read-only.
type Sealed struct {
	Block *protocol.SealedBlock
	// Checked has one element per chunk. It is nil if a Primary executed the block itself.
	Checked []protocol.CheckedEffects
	// EncodedEffects, if not nil, holds the encoding of each of Block.Effects.
	EncodedEffects [][]byte
}

// GetEncodedEffects returns the encoding of the effects of a chunk.
func (s *Sealed) GetEncodedEffects(chunkIndex int) []byte {
	return GetEncodedEffects(s.Block.Effects, s.EncodedEffects, chunkIndex)
}

// GetEncodedEffects returns the encoding of effects[chunkIndex]. encodings is nil or holds that of each of effects.
func GetEncodedEffects(effects []protocol.ChunkEffects, encodings [][]byte, chunkIndex int) []byte {
	if encodings != nil {
		return encodings[chunkIndex]
	}
	return EncodeEffects(&effects[chunkIndex])
}

// EncodeEffects returns the encoding of effects, in one allocation.
func EncodeEffects(effects *protocol.ChunkEffects) []byte {
	return wire.Append(make([]byte, 0, EstimateEffectsBytes(effects)), effects)
}

// EstimateEffectsBytes returns a slight overestimate of the length of the encoding of effects.
func EstimateEffectsBytes(effects *protocol.ChunkEffects) int {
	byteCount := 16 + 12*len(effects.Outcomes)
	for index := range effects.Batches {
		byteCount += 64
		for _, transaction := range effects.Batches[index].Transactions {
			byteCount += len(transaction)
		}
	}
	for index := range effects.Writes {
		byteCount += 32 + len(effects.Writes[index].Old.Value) + len(effects.Writes[index].Value)
	}
	return byteCount
}

// VerifyHead checks that block is that of height, and verifies its seal and its evidence.
func VerifyHead(committee *protocol.Committee, block *protocol.SealedBlock, height uint64) error {
	err := block.CheckHead(height)
	if err != nil {
		return err
	}
	return committee.Signatures().VerifyRecord(&block.Record)
}

// LoadBlocks returns the first blocks of span that fit one commit, up to the first for which loadBlock fails.
func LoadBlocks(span heights.Range, loadBlock func(height uint64) (*Sealed, error)) (blocks []*Sealed, err error) {
	for height, chunkCount := span.First, 0; height <= span.Last && chunkCount < MaxGroupChunks; height++ {
		sealed, err := loadBlock(height)
		if err != nil {
			return blocks, err
		}
		blocks, chunkCount = append(blocks, sealed), chunkCount+len(sealed.Checked)
	}
	return blocks, nil
}
