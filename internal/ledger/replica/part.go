package replica

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// checkedPart is a part whose block and effects match the result with resultID. Only a seal on
// that ID makes it trustworthy.
type checkedPart struct {
	resultID protocol.Hash
	block    protocol.Block
	effects  []protocol.ChunkEffects
	checked  []protocol.CheckedEffects
	// encoded holds the encoding of each of effects, which aliases it.
	encoded [][]byte
	// message is nil for a part of a whole block.
	message *BlockPart
}

// makePart returns the part of executed with partIndex, which must be below countParts.
func makePart(executed *protocol.ExecutedBlock, partIndex int) *BlockPart {
	part := &BlockPart{Block: executed.Block, Result: executed.Result, PartIndex: partIndex}
	start, end := getPartRange(partIndex, len(executed.Effects))
	for index := start; index < end; index++ {
		part.Effects = append(part.Effects, blockstore.GetEncodedEffects(executed.Effects, executed.EncodedEffects, index))
	}
	return part
}

func (m *BlockPart) countBytes() int {
	byteCount := 1024 + 256*len(m.Result.Chunks) + 64*len(m.Block.Payload.Batches)
	for _, data := range m.Effects {
		byteCount += len(data)
	}
	return byteCount
}

// checkPart checks the block and the effects of part against its result, on several cores.
func checkPart(part *BlockPart) (*checkedPart, error) {
	header, chunks := &part.Result.Header, part.Result.Chunks
	if err := part.Result.CheckBlock(&part.Block); err != nil {
		return nil, err
	}
	if part.PartIndex >= countParts(len(chunks)) {
		return nil, fmt.Errorf("PartIndex=%d, expected below %d", part.PartIndex, countParts(len(chunks)))
	}
	start, end := getPartRange(part.PartIndex, len(chunks))
	if len(part.Effects) != end-start {
		return nil, fmt.Errorf("part has the effects of %d chunks, expected %d", len(part.Effects), end-start)
	}
	checked := &checkedPart{
		resultID: header.ComputeID(), block: part.Block, encoded: part.Effects, message: part,
		effects: make([]protocol.ChunkEffects, end-start), checked: make([]protocol.CheckedEffects, end-start),
	}
	errs := make([]error, end-start)
	parallel.ForEach(end-start, func(index int) {
		if errs[index] = wire.Decode(part.Effects[index], &checked.effects[index]); errs[index] == nil {
			checked.checked[index], errs[index] = chunks[start+index].CheckEffects(&checked.effects[index])
		}
	})
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return checked, nil
}

// readPart returns the part that request names, without decoding its effects.
func readPart(store *blockstore.Store, request *PartName) (*BlockPart, error) {
	head, err := store.GetHead(request.Height)
	if err != nil {
		return nil, err
	}
	part := &BlockPart{Block: head.Block, Result: head.Record.Approved.Result, PartIndex: request.PartIndex}
	if !request.matchesResult(&part.Result) {
		return nil, ErrNotFound
	}
	start, end := getPartRange(request.PartIndex, len(part.Result.Chunks))
	for index := start; index < end; index++ {
		data, err := store.GetEncodedEffects(request.Height, index)
		if err != nil {
			return nil, fmt.Errorf("read chunk %d of sealed block %d: %w", index, request.Height, err)
		}
		part.Effects = append(part.Effects, data)
	}
	return part, nil
}

func (m *PartName) matchesResult(result *protocol.Result) bool {
	return m.PartIndex < countParts(len(result.Chunks)) && m.ResultID == result.Header.ComputeID()
}
