package ledgertest

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// NewHistoryHandler is NewHandler for a gateway that also proves every value and seal from firstHeight.
func (l *Ledger) NewHistoryHandler(faults Faults, firstHeight uint64) http.Handler {
	const readProcedure, heightProcedure = remintv1connect.LedgerServiceReadProcedure, remintv1connect.ExplorerServiceGetHeightProcedure
	h, mux := history{l, max(firstHeight, 1)}, http.NewServeMux()
	mux.Handle("/", l.NewHandler(faults))
	mux.Handle(readProcedure, connect.NewUnaryHandlerSimple(readProcedure, h.readValues))
	mux.Handle(heightProcedure, connect.NewUnaryHandlerSimple(heightProcedure, h.getSeal))
	return mux
}

type history struct {
	*Ledger
	firstHeight uint64
}

func (h history) checkHeight(height uint64) error {
	switch {
	case height < h.firstHeight:
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("height %d is pruned", height))
	case height > h.seal.Header.Height:
		return connect.NewError(connect.CodeOutOfRange, fmt.Errorf("height %d is not sealed", height))
	}
	return nil
}

func (h history) getSeal(_ context.Context, request *remintv1.GetHeightRequest) (*remintv1.GetHeightResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err := h.checkHeight(request.Height); err != nil {
		return nil, err
	}
	return &remintv1.GetHeightResponse{Seal: wire.Encode(new(h.blocks[request.Height-1].Record.GetSeal()))}, nil
}

func (h history) readValues(_ context.Context, request *remintv1.ReadRequest) (*remintv1.ReadResponse, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	response := &remintv1.ReadResponse{Height: request.GetHeight()}
	if err := h.checkHeight(response.Height); err != nil {
		return nil, err
	}
	for _, query := range request.Queries {
		answer := &remintv1.Answer{}
		for _, key := range listKeys(query) {
			answer.Proofs = append(answer.Proofs, wire.Encode(h.proveValue(key, response.Height)))
		}
		response.Answers = append(response.Answers, answer)
	}
	return response, nil
}

// proveValue returns the proof of the first write of key above height, or else of its latest value.
func (h history) proveValue(key state.Key, height uint64) *protocol.ValueProof {
	for _, block := range h.blocks[height:] {
		for chunkIndex, effects := range block.Effects {
			if index, found := protocol.SearchWrites(effects.Writes, key); found {
				result := &block.Record.Approved.Result
				return &protocol.ValueProof{Seal: block.Record.GetSeal(), NextWrite: &protocol.WriteProof{
					Chunk: protocol.ChunkProof{Chunk: result.Chunks[chunkIndex], Path: result.BuildChunkTree().Prove(chunkIndex)},
					Write: effects.Writes[index], Path: merkle.NewTree(protocol.HashWrites(effects.Writes)).Prove(index),
				}}
			}
		}
	}
	return &protocol.ValueProof{Seal: h.seal, StateProof: h.trie.Prove([]state.Key{key})}
}
