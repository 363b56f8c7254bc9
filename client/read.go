package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Read returns the verified answer to query.
//
// A latest-height answer is no older than Config.MaxStaleness, and reflects every receipt and
// answer that this Client returned before the call. Read retries a stale answer until ctx ends, and
// its error then also matches ErrStale. If every gateway forges its answer or rejects the query,
// for example because its height is not sealed, the error is ErrNotFound.
func (c *Client) Read(ctx context.Context, query Query) (Answer, error) {
	return await(func(callback func(Answer, error)) { c.ReadAsync(ctx, query, callback) })
}

// ReadAsync is Read with a callback, which runs exactly once, on any goroutine, and must not block.
func (c *Client) ReadAsync(ctx context.Context, query Query, callback func(Answer, error)) {
	r := &read{call: call[Answer]{client: c, ctx: ctx, callback: callback}, query: query, minHeight: c.SealedHeight()}
	r.enqueue = func(g *gateway) { g.reads.add(r) }
	r.start(1)
}

// read is one Read call.
type read struct {
	call[Answer]
	query Query
	// minHeight is the least height of a latest-height answer.
	minHeight uint64
	// rejected holds the gateways that rejected the query or forged an answer. It requires mutex.
	rejected gatewaySet
}

func (r *read) handleFailure(g *gateway, failure error) {
	r.mutex.Lock()
	if isRejection(failure) || errors.Is(failure, ErrInvalidProof) {
		r.rejected |= g.bit
	}
	isUnanimous := r.rejected.count() == len(r.client.gateways)
	r.mutex.Unlock()
	if isUnanimous {
		r.fail(fmt.Errorf("%w: %w", ErrNotFound, failure))
	}
	r.retry(g, failure, 0)
}

// sendReads makes one request for each height among reads.
func (g *gateway) sendReads(reads []*read) {
	groups := map[queryHeight][]*read{}
	for _, r := range reads {
		if !r.isDone.Load() {
			groups[r.query.height] = append(groups[r.query.height], r)
		}
	}
	for height, group := range groups {
		go g.completeReads(height, group)
	}
}

func (g *gateway) completeReads(height queryHeight, reads []*read) {
	response, err := g.requestAnswers(height, reads)
	for err == nil && len(reads) > 0 {
		var answer Answer
		r := reads[0]
		if answer, err = g.client.verifyAnswer(r.query, response.Height, response.Answers[0].GetProofs()); err != nil {
			break
		}
		if !height.isFixed && answer.Height < r.minHeight {
			// Seals reach gateways at slightly different times, so this is no reason to avoid g.
			r.handleFailure(g, fmt.Errorf("gateway %s: %w: height %d, expected at least %d", g.address, ErrStale, answer.Height, r.minHeight))
		} else {
			r.finish(answer, nil)
		}
		reads, response.Answers = reads[1:], response.Answers[1:]
	}
	if err != nil {
		err = g.recordFailure(err)
		for _, r := range reads {
			r.handleFailure(g, err)
		}
	}
}

// requestAnswers returns a response with one unverified answer for each of reads.
func (g *gateway) requestAnswers(height queryHeight, reads []*read) (*remintv1.ReadResponse, error) {
	request := &remintv1.ReadRequest{Queries: make([]*remintv1.Query, len(reads))}
	for index, r := range reads {
		request.Queries[index] = r.query.makeMessage()
	}
	timeout := g.getSilenceTimeout()
	if height.isFixed {
		// A past value comes from the gateway's disk.
		request.Height, timeout = &height.value, maxSilenceFactor*g.client.config.SilenceTimeout
	}
	watchdog := startWatchdog(g.client.ctx, timeout)
	response, err := g.service.Read(watchdog.ctx, connect.NewRequest(request))
	if err := watchdog.stop(err); err != nil {
		return nil, err
	}
	if answerCount := len(response.Msg.GetAnswers()); answerCount != len(reads) {
		return nil, newProofError("%d answers, expected %d", answerCount, len(reads))
	}
	return response.Msg, nil
}

// verifyAnswer derives the answer to query from proofs alone. latestHeight is the gateway's claim.
func (c *Client) verifyAnswer(query Query, latestHeight uint64, proofs [][]byte) (Answer, error) {
	answer := Answer{Height: latestHeight}
	if query.height.isFixed {
		answer.Height = query.height.value
	}
	keys := query.makeKeys()
	if len(proofs) != len(keys) {
		return Answer{}, newProofError("%d value proofs, expected %d", len(proofs), len(keys))
	}
	values := make([][]byte, len(keys))
	for index, key := range keys {
		var proof protocol.ValueProof
		err := wire.Decode(proofs[index], &proof)
		if err == nil {
			values[index], err = proof.GetValue(key, answer.Height)
		}
		if err != nil {
			return Answer{}, newProofError("value at height %d: %w", answer.Height, err)
		}
		if err := c.verifySeal(&proof.Seal); err != nil {
			return Answer{}, err
		}
		if header := &proof.Seal.Header; !query.height.isFixed {
			// A later seal would give an old value a recent timestamp.
			if header.Height != answer.Height {
				return Answer{}, newProofError("latest value has a seal at height %d, expected %d", header.Height, answer.Height)
			}
			answer.sealedTime = time.UnixMilli(int64(header.TimeMs))
		}
	}
	if age := time.Since(answer.sealedTime); !query.height.isFixed && age > c.config.MaxStaleness {
		return Answer{}, fmt.Errorf("%w: height %d is %s old, expected at most MaxStaleness=%s",
			ErrStale, answer.Height, age.Round(time.Millisecond), c.config.MaxStaleness)
	}
	err := query.decodeValues(values, &answer)
	return answer, err
}
