package client

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// pastValues answers reads at a fixed height from one value proof for each key.
type pastValues struct {
	client  *Client
	answers []*remintv1.Answer
}

// requestPastValues returns errSilent together with the answers that have arrived before it, so that the next gateway
// need not send them again.
func (g *connection) requestPastValues(
	watchdog *watchdog, service remintv1connect.LedgerServiceClient, queries []*remintv1.Query, height uint64,
) (answerSource, error) {
	var partial partialResponse
	ctx := context.WithValue(watchdog.ctx, partialResponseKey{}, &partial)
	response, err := service.Read(ctx, connect.NewRequest(&remintv1.ReadRequest{Queries: queries, Height: &height}))
	if err := watchdog.stop(err); err != nil {
		var prefix remintv1.ReadResponse
		if errors.Is(err, errSilent) && partial.decodeCompleteFields(&prefix) == nil && len(prefix.Answers) <= len(queries) {
			return &pastValues{client: g.client, answers: prefix.Answers}, err
		}
		return nil, err
	}
	if answerCount := len(response.Msg.GetAnswers()); answerCount != len(queries) {
		return nil, newProofError("%d answers, expected %d", answerCount, len(queries))
	}
	return &pastValues{client: g.client, answers: response.Msg.GetAnswers()}, nil
}

func (p *pastValues) verifyAnswer(index int, r *read) (Answer, error) {
	return p.client.verifyValueProofs(r.query, r.query.height.value, p.answers[index].GetProofs(), p.answers[index].GetReferenceProofs()...)
}

// verifyValueProofs derives the answer to query from one value proof for each key. latestHeight is the
// gateway's claim for a query without a fixed height, such as a row of a list.
func (c *Client) verifyValueProofs(query Query, latestHeight uint64, proofs [][]byte, referenceProofs ...[]byte) (Answer, error) {
	answer := Answer{Height: latestHeight}
	if query.height.isFixed {
		answer.Height = query.height.value
	}
	keys := query.makeKeys()
	if len(proofs) != len(keys) {
		return Answer{}, newProofError("%d value proofs, expected %d", len(proofs), len(keys))
	}
	getReference := func(key state.Key) ([]byte, error) { return c.findReference(referenceProofs, key, answer.Height) }
	values := make([][]byte, len(keys))
	for index, key := range keys {
		var proof protocol.ValueProof
		seal, err := protocol.DecodeProof(proofs[index], &proof)
		if err == nil {
			values[index], err = state.GetProvenValue(&proof, key, answer.Height)
		}
		if err == nil && query.kind == queryNonce {
			var writeHeight uint64
			writeHeight, err = state.GetProvenWriteHeight(&proof, key)
			answer.recordNonceWrite(index, writeHeight)
		}
		if err != nil {
			return Answer{}, newProofError("value at height %d: %w", answer.Height, err)
		}
		if err := c.verifyProofSeal(seal); err != nil {
			return Answer{}, err
		}
		if header := &proof.Seal.Header; !query.height.isFixed {
			// A later seal would give an old value a recent timestamp.
			if header.Height != answer.Height {
				return Answer{}, newProofError("latest value has a seal at height %d, expected %d", header.Height, answer.Height)
			}
			answer.sealedTime = time.UnixMilli(int64(header.TimeMs))
		}
		if query.mayEnd() {
			return query.decodeOrder(values[index], &proof.Seal.Header, getReference, answer)
		}
	}
	if query.kind == queryDrop {
		return query.decodeDrop(values, getReference, answer)
	}
	return query.decodeValues(c.genesis, values, answer)
}
