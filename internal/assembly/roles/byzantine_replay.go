//go:build byzantine

package roles

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// replayRates holds the behaviours that every role has, with their messages per second. The node runs
// its role, and also repeats and mutates its messages and every request that it may send.
var replayRates = map[string]int{"mutate": 200, "spam": 6400}

const requestRenewalInterval = 500 * time.Millisecond

// requestRecorder adds the costly requests that a healthy node rarely or never sends.
type requestRecorder struct {
	env                              *node.ReplayingEnv
	committee                        *protocol.Committee
	collectors, consensus, executors []peer.ID
	sealed                           protocol.ResultHeader
}

func startReplay(env node.Env, committee *protocol.Committee, behavior string) node.Env {
	r := &requestRecorder{
		env: node.StartReplay(env, replayRates[behavior], node.NewFaultReporter(env, behavior)), committee: committee,
		collectors: committee.ListIDs(peer.Collector), consensus: committee.ListIDs(peer.Consensus), executors: committee.ListIDs(peer.Executor),
	}
	node.Handle(env, func(_ peer.ID, status *protocol.ChainStatus) { r.sealed = status.Seal.Header }, peer.Consensus)
	node.Repeat(env, requestRenewalInterval, r.recordRequests)
	return r.env
}

func (r *requestRecorder) recordRequests() {
	role, oldHeight := r.env.Self().Role, 1+r.env.Random().Uint64N(max(r.sealed.Height, 1))
	record := func(message node.Message, recipients []peer.ID, senders ...peer.Role) {
		if slices.Contains(senders, role) {
			r.env.RecordMessage(message, recipients...)
		}
	}
	allHeights := heights.Range{First: 1, Last: math.MaxUint32}
	record(&protocol.BlockRequest{FromHeight: oldHeight}, r.consensus, role)
	record(&protocol.SealRequest{FromHeight: oldHeight}, slices.Concat(r.consensus, r.executors), peer.Consensus, peer.Executor, peer.Gateway)
	record(&protocol.IDRequest{IsResult: oldHeight%2 == 0, Height: oldHeight}, r.consensus, peer.Executor, peer.Gateway)
	record(&protocol.Subscribe{Blocks: true, Seals: true, Status: true}, r.consensus, peer.Collector, peer.Executor, peer.Verifier, peer.Gateway)
	record(&protocol.ChunkRequest{Height: r.sealed.Height, ResultID: r.sealed.ComputeID()}, r.executors, peer.Verifier)
	recordFetch := func(kind fetch.Kind, name wire.Coder) {
		request := &fetch.Request{ID: r.env.Random().Uint64(), Kind: kind, Name: wire.Encode(name), Length: 16 << 20}
		record(request, r.executors, peer.Executor, peer.Gateway)
	}
	recordFetch(fetch.Chunk, &protocol.ChunkRequest{Height: r.sealed.Height, ResultID: r.sealed.ComputeID()})
	recordFetch(fetch.Part, &replica.PartName{Height: r.sealed.Height, ResultID: r.sealed.ComputeID()})
	recordFetch(fetch.Page, &statesync.PageName{})
	recordFetch(fetch.Blocks, &replica.BlocksName{Heights: allHeights})
	recordFetch(fetch.Records, &allHeights)
	recordFetch(fetch.Seal, &replica.SealName{Height: oldHeight})
	record(&replica.Holdings{Heights: heights.Set{allHeights}, IsRequest: true}, r.executors, peer.Executor, peer.Gateway)
	record(&replica.StreamRequest{FromHeight: 1}, r.executors, peer.Gateway)
	if role == peer.Gateway {
		r.env.RecordMessage(r.makeUnpaidRequest(), r.collectors...)
	}
}

// makeUnpaidRequest returns a full batch of a correctly signed transaction whose account does not exist.
func (r *requestRecorder) makeUnpaidRequest() *protocol.SubmitRequest {
	transaction := protocol.Transaction{
		ChainID: r.committee.ChainID, Account: math.MaxUint64, Nonce: r.env.Random().Uint64(), ExpiryMs: math.MaxUint64,
		Payload: market.Operation{Kind: market.Transfer}.Encode(),
	}
	signed := []protocol.RawTransaction{transaction.Sign(eddsa.NewPrivateKey([32]byte{1}))}
	return &protocol.SubmitRequest{Transactions: slices.Repeat(signed, r.committee.Parameters.ChunkTransactions)}
}
