package client

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// maxBlockPartBytes bounds each part of a SealedBlock: its head, and the effects of one chunk.
const maxBlockPartBytes = max(protocol.MaxSealedHeadBytes, protocol.MaxChunkEffectsBytes)

// verifyBlock decodes each part of data only after it has verified the previous ones, because a decoded list can
// take many times the memory of its encoding.
func (c *Client) verifyBlock(data []byte, verifyEvidence bool) (*SealedBlock, error) {
	block, data, err := c.verifyBlockHead(data)
	if err != nil {
		return nil, err
	}
	approved := &block.Record.Approved
	block.Effects = slices.Grow(block.Effects, len(approved.Result.Chunks))[:len(approved.Result.Chunks)]
	for index := range block.Effects {
		if data, err = verifyChunkEffects(data, &approved.Result, index, &block.Effects[index]); err != nil {
			return nil, err
		}
	}
	height := approved.Result.Header.Height
	if len(data) > 0 {
		return nil, newTrailingBytesError(height)
	}
	if verifyEvidence {
		if err := c.committee.Load().FindByHeight(height).Signatures().VerifyApprovedResult(approved); err != nil {
			return nil, newProofError("height %d: %w", height, err)
		}
	}
	return block, nil
}

func newTrailingBytesError(height uint64) error {
	return newProofError("height %d: bytes follow the effects of the last chunk", height)
}

// decodePrefix decodes value from the start of data, and returns the remaining bytes.
func decodePrefix(data []byte, value wire.Coder) (remainder []byte, err error) {
	codec := wire.MakeDecoder(data)
	value.Code(&codec)
	codec.Remainder(&remainder, 0)
	return remainder, codec.FinishDecoding()
}

// verifyBlockHead returns the verified block at the start of data without its Effects, and the bytes from the first of them on.
func (c *Client) verifyBlockHead(data []byte) (*SealedBlock, []byte, error) {
	var block SealedBlock
	var effectCount int
	data, err := decodePrefix(data, wire.Func(func(codec *wire.Codec) {
		block.CodeHead(codec)
		wire.Uint(codec, &effectCount)
	}))
	if err != nil {
		return nil, nil, newProofError("block: %w", err)
	}
	seal := block.Record.GetSeal()
	if err := c.verifySeal(&seal); err != nil {
		return nil, nil, err
	}
	if err := checkBlockHead(&block, effectCount); err != nil {
		return nil, nil, newProofError("height %d: %w", seal.Header.Height, err)
	}
	return &block, data, nil
}

// checkBlockHead checks the ordered block, the chunks and effectCount against the result header.
func checkBlockHead(block *SealedBlock, effectCount int) error {
	result := &block.Record.Approved.Result
	if blockID := block.Block.Header.ComputeID(); blockID != result.Header.BlockID {
		return fmt.Errorf("block ID is %s, expected %s", blockID, result.Header.BlockID)
	}
	if effectCount != len(result.Chunks) {
		return fmt.Errorf("effects of %d chunks, expected %d", effectCount, len(result.Chunks))
	}
	return cmp.Or(block.Block.CheckPayloadHash(), result.CheckChunksRoot())
}

// verifyChunkEffects decodes effects from the start of data, checks them against chunk index of the verified result,
// and returns the remaining bytes.
func verifyChunkEffects(data []byte, result *protocol.Result, index int, effects *protocol.ChunkEffects) ([]byte, error) {
	data, err := decodePrefix(data, effects)
	if err == nil {
		_, err = result.Chunks[index].CheckEffects(effects)
	}
	if err != nil {
		return nil, newProofError("height %d: chunk %d: %w", result.Header.Height, index, err)
	}
	return data, nil
}

// blockScanner is an io.Writer that verifies an encoded StreamBlocksResponse part by part while it arrives, so that a
// forged one fails within maxPendingBytes of its first false byte. It keeps no effects, and leaves the last parts
// unverified, so verifyBlock must follow.
type blockScanner struct {
	client *Client
	// pending holds the unverified bytes.
	pending []byte
	// result is nil until the head is verified, and chunkIndex is that of the next effects.
	result     *protocol.Result
	chunkIndex int
}

// maxPendingBytes ensures that pending holds a whole part when blockScanner decodes it.
const maxPendingBytes = 2 * maxBlockPartBytes

func (s *blockScanner) Write(data []byte) (int, error) {
	for s.pending = append(s.pending, data...); len(s.pending) > maxPendingBytes; {
		remainder, err := s.verifyPart()
		if err != nil {
			return 0, err
		}
		s.pending = remainder
	}
	return len(data), nil
}

// verifyPart verifies the first part in pending, and returns the remaining bytes.
func (s *blockScanner) verifyPart() ([]byte, error) {
	switch {
	case s.result == nil:
		// The tag and the length of the message's only field precede the block.
		var tag, length uint64
		data, err := decodePrefix(s.pending, wire.Func(func(codec *wire.Codec) {
			wire.Uint(codec, &tag)
			wire.Uint(codec, &length)
		}))
		if err != nil || tag != protowire.EncodeTag(1, protowire.BytesType) {
			return nil, newProofError("a message of more than %d bytes does not start with a block", maxPendingBytes)
		}
		block, data, err := s.client.verifyBlockHead(data)
		if err != nil {
			return nil, err
		}
		s.result = &block.Record.Approved.Result
		return data, nil
	case s.chunkIndex == len(s.result.Chunks):
		return nil, newTrailingBytesError(s.result.Header.Height)
	}
	s.chunkIndex++
	return verifyChunkEffects(s.pending, s.result, s.chunkIndex-1, new(protocol.ChunkEffects))
}
