package client

import (
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// latestProof answers latest-height reads from one seal and one state proof.
type latestProof struct {
	client   *Client
	response *remintv1.ProveLatestResponse
	// header and partial are set once they are verified.
	header  *protocol.ResultHeader
	partial *state.Partial
}

func (g *connection) requestLatestProof(
	watchdog *watchdog, service remintv1connect.LedgerServiceClient, queries []*remintv1.Query, minHeight uint64,
) (answerSource, error) {
	recordLatency := g.startLatencySample(watchdog)
	response, err := service.ProveLatest(watchdog.ctx, connect.NewRequest(&remintv1.ProveLatestRequest{Queries: queries, MinHeight: minHeight}))
	recordLatency(err == nil)
	err = watchdog.stop(err)
	if code := connect.CodeOf(err); code == connect.CodeNotFound || code == connect.CodeOutOfRange {
		return nil, newProofError("expected a proof of the latest value or of its absence: %s", err.Error())
	}
	if err != nil {
		return nil, err
	}
	return &latestProof{client: g.client, response: response.Msg}, nil
}

func (p *latestProof) verifyAnswer(_ int, r *read) (answer Answer, err error) {
	if p.header == nil {
		if p.header, err = p.client.verifyRecentSeal(p.response.GetSeal()); err != nil {
			return answer, err
		}
	}
	if err := p.client.checkHeight(p.header.Height, r.minHeight); err != nil {
		return answer, err
	}
	if p.partial == nil {
		if p.partial, err = state.OpenProof(p.header.StateRoot, p.response.GetStateProof()); err != nil {
			return answer, newProofError("state at height %d: %w", p.header.Height, err)
		}
	}
	var values [][]byte
	for index, key := range r.query.makeKeys() {
		leaf, err := p.getLeaf(key)
		if err != nil {
			return answer, err
		}
		values = append(values, leaf.Value)
		if r.query.kind == queryNonce {
			answer.recordNonceWrite(index, leaf.Height)
		}
	}
	answer.Height, answer.sealedTime = p.header.Height, time.UnixMilli(int64(p.header.TimeMs))
	getReference := func(key state.Key) ([]byte, error) {
		leaf, err := p.getLeaf(key)
		return leaf.Value, err
	}
	switch {
	case r.query.mayEnd():
		return r.query.decodeOrder(values[0], p.header, getReference, answer)
	case r.query.kind == queryDrop:
		return r.query.decodeDrop(values, getReference, answer)
	}
	return r.query.decodeValues(r.client.genesis, values, answer)
}

func (p *latestProof) getLeaf(key state.Key) (state.Leaf, error) {
	leaf, err := p.partial.Get(key)
	if err != nil {
		return leaf, newProofError("value at height %d: %w", p.header.Height, err)
	}
	return leaf, nil
}

// verifyRecentSeal returns the header of an encoded seal, unless it is older than Config.MaxStaleness.
func (c *Client) verifyRecentSeal(data []byte) (*protocol.ResultHeader, error) {
	seal, err := c.verifyEncodedSeal(data)
	if err != nil {
		return nil, err
	}
	return &seal.Header, c.checkAge(c.ctx, time.UnixMilli(int64(seal.Header.TimeMs)))
}
