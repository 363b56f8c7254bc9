package replica

import (
	"errors"
	"fmt"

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
}

// makePart returns the part of executed with partIndex, which must be below countParts.
func makePart(executed *protocol.ExecutedBlock, partIndex int) *BlockPart {
	part := &BlockPart{Block: executed.Block, Result: executed.Result, PartIndex: partIndex}
	start, end := getPartRange(partIndex, len(executed.Effects))
	for index := start; index < end; index++ {
		part.Effects = append(part.Effects, encodeEffects(&executed.Effects[index]))
	}
	return part
}

func encodeEffects(effects *protocol.ChunkEffects) []byte {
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
		resultID: header.ComputeID(), block: part.Block, encoded: part.Effects,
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
