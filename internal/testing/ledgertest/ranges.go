package ledgertest

import (
	"context"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

func (g *gateway) ProveRange(_ context.Context, request *connect.Request[remintv1.ProveRangeRequest]) (*connect.Response[remintv1.ProveRangeResponse], error) {
	g.ledger.mutex.Lock()
	defer g.ledger.mutex.Unlock()
	seal, trie := g.getState()
	keys := state.KeyRange{Start: state.Key(request.Msg.StartKey), End: state.Key(request.Msg.EndKey)}
	return connect.NewResponse(&remintv1.ProveRangeResponse{Seal: wire.Encode(&seal), StateProof: trie.ProveRange(keys, state.ClientRangeLeafCount)}), nil
}

// CopyState returns a copy of the latest state.
func (l *Ledger) CopyState() *state.Trie {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	trie, err := state.BuildTrie(l.trie.EmitSections)
	panicOnError(err)
	return trie
}
