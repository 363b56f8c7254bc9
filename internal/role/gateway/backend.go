package gateway

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Backend is what a gateway offers to Services: its sealed data with proofs, and the quotas of one Handler.
// It is safe for concurrent use.
type Backend struct{ service *service }

// CheckCaughtUp returns nil if the gateway has caught up, or else ErrNotReady with its cause.
func (b Backend) CheckCaughtUp() error { return b.service.gateway.checkCaughtUp() }

// GetCommittee returns that of the current epoch.
func (b Backend) GetCommittee() *protocol.Committee { return b.service.gateway.latest.Load() }

// GetProgress returns the progress that a response states.
func (b Backend) GetProgress() *remintv1.Progress { return b.service.gateway.getProgress() }

// GetSealedHeight returns the height of the local sealed state.
func (b Backend) GetSealedHeight() uint64 { return b.service.gateway.getSealedHeight() }

// WaitForSeal returns once height is sealed or ctx ends.
func (b Backend) WaitForSeal(ctx context.Context, height uint64) error {
	return b.service.gateway.waitForSeal(ctx, height)
}

// GetHead is that of replica.Replica.
func (b Backend) GetHead(height uint64) (*protocol.SealedBlock, error) {
	return b.service.gateway.replica.GetHead(height)
}

// GetSealedHead is GetHead for a client's height: above the seal, it returns ErrNotSealed or ErrNotReady.
func (b Backend) GetSealedHead(height uint64) (*protocol.SealedBlock, error) {
	return b.service.gateway.getSealedHead(height)
}

// FetchSeal returns the result of Gateway.FetchSeal. ctx is that of a request. It needs no work slot.
func (b Backend) FetchSeal(ctx context.Context, height uint64) ([]byte, error) {
	g, client := b.service.gateway, getResponseMeter(ctx).client
	release, err := b.service.fetches.waitForTurn(ctx, g.clients.getClientLimits(client), func() error { return nil })
	if err != nil {
		return nil, err
	}
	return g.waitForFetch(ctx, release, func(deliver func([]byte, error)) { g.FetchSeal(height, deliver) })
}

// GetChunk is that of replica.Replica.
func (b Backend) GetChunk(height uint64, chunkIndex int) (*protocol.SealRecord, *protocol.ChunkEffects, error) {
	return b.service.gateway.replica.GetChunk(height, chunkIndex)
}

// LocateTransaction returns the location of an executed transaction, with the errors of Gateway.FindReceipt.
func (b Backend) LocateTransaction(id protocol.Hash) (protocol.Location, error) {
	_, location, err := b.service.gateway.findTransaction(id)
	return location, err
}

// ReadValues is that of Gateway.
func (b Backend) ReadValues(keys []state.Key, requestedHeight *uint64) (uint64, []ProvenValue, error) {
	return b.service.gateway.ReadValues(keys, requestedHeight)
}

// ReadRequestValues is ReadValues for the request with ctx. It calls YieldWorkSlot before each read of the history.
func (b Backend) ReadRequestValues(ctx context.Context, keys []state.Key, requestedHeight *uint64) (uint64, []ProvenValue, error) {
	return b.service.gateway.readValues(ctx, keys, requestedHeight)
}

// ReadReferences proves the references of values, the result of ReadValues for keys at height. It yields as ReadRequestValues does.
func (b Backend) ReadReferences(ctx context.Context, keys []state.Key, values []ProvenValue, height uint64) (References, error) {
	return b.service.gateway.readReferences(ctx, keys, values, height)
}

// GetBlockTimeMs returns the time of a sealed height. Only the latest one needs no history.
func (b Backend) GetBlockTimeMs(height uint64) (uint64, error) {
	return b.service.gateway.getBlockTimeMs(height)
}

// ProveExistingValue proves key at the local seal, even while the gateway catches up. It returns ErrNotReady
// if key is absent there.
func (b Backend) ProveExistingValue(key state.Key) (proven ProvenValue, err error) {
	keys := []state.Key{key}
	err = b.service.gateway.replica.ReadSealed(keys, func(trie *state.Trie, seal *protocol.Seal) {
		proven.Value = slices.Clone(trie.Get(key).Value)
		proven.Proof = wire.Encode(&protocol.ValueProof{Seal: *seal, StateProof: trie.Prove(keys)})
	})
	if err == nil && len(proven.Value) == 0 {
		err = ErrNotReady
	}
	return proven, err
}

// ReportInvalidRecord stops the node, because the sealed value of key is corrupt, and returns the reason.
func (b Backend) ReportInvalidRecord(key state.Key, cause error) error {
	return b.service.gateway.reportInvalidRecord(key, cause)
}

// IdentifyCaller returns the client to which request is charged.
func IdentifyCaller(request connect.AnyRequest) string { return identifyClient(request.Peer().Addr) }

// AcquireEventStream charges one stream to client, or returns a resource_exhausted error.
func (b Backend) AcquireEventStream(client string) (release func(), err error) {
	return b.service.eventStreams.acquire(client, 1)
}

// RunArchiveWork runs work, which reads blocks from firstHeight on, when client has a free slot.
func (b Backend) RunArchiveWork(ctx context.Context, client string, firstHeight uint64, work func() error) error {
	return b.service.runWork(ctx, client, b.service.selectWorkClass(firstHeight), work)
}

// AnswerFromArchive returns the response of answer, which reads blocks from firstHeight on.
func AnswerFromArchive[T any](
	ctx context.Context, backend Backend, request connect.AnyRequest, firstHeight uint64, answer func() (*T, error),
) (*connect.Response[T], error) {
	var response *T
	err := backend.RunArchiveWork(ctx, IdentifyCaller(request), firstHeight, func() (err error) {
		response, err = answer()
		return err
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	return connect.NewResponse(response), nil
}

// ChunkProver proves the contents of one sealed chunk. It is safe for concurrent use.
type ChunkProver struct {
	chunk  *sealedChunk
	forger *forger
}

// NewChunkProver hashes the results of GetChunk for location. It stops the node if they are corrupt.
func (b Backend) NewChunkProver(
	record *protocol.SealRecord, effects *protocol.ChunkEffects, location protocol.Location,
) (ChunkProver, error) {
	g := b.service.gateway
	chunk := newSealedChunk(record, record.Approved.Result.BuildChunkTree(), location.ChunkIndex, effects)
	return ChunkProver{chunk: chunk, forger: &g.forger}, g.checkStoredChunk(chunk, location)
}

// ProveOutcome returns the receipt of the transaction at index.
func (p ChunkProver) ProveOutcome(index int) Update {
	update := p.chunk.makeUpdate(index)
	p.forger.alterUpdate(&update)
	return update
}

// ProveWrite returns the value proof of the chunk's write of key, or an error if it has none.
func (p ChunkProver) ProveWrite(key state.Key) ([]byte, error) {
	index, found := protocol.SearchWrites(p.chunk.effects.Writes, key)
	if !found {
		return nil, fmt.Errorf("chunk %d at height %d has no write of key %x", p.chunk.proof.Path.Index, p.chunk.seal.Header.Height, key)
	}
	return p.chunk.proveWrite(index), nil
}

// ProveWriteAbsence returns the proof that the chunk has no write of key.
func (p ChunkProver) ProveWriteAbsence(key state.Key) protocol.WriteAbsence {
	return protocol.NewWriteAbsence(p.chunk.proof, p.chunk.effects.Writes, p.chunk.getWriteTree(), key)
}
