package gateway

import (
	"context"
	"errors"
	"sync"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/wire"
)

func (s *service) Read(ctx context.Context, request *connect.Request[remintv1.ReadRequest]) (*connect.Response[remintv1.ReadResponse], error) {
	client, queries := identifyClient(request.Peer().Addr), request.Msg.Queries
	release, err := s.acquireItems(client, "queries", len(queries))
	if err != nil {
		return nil, err
	}
	defer release()
	keys, keyCounts, err := s.listKeys(queries)
	if err != nil {
		return nil, err
	}
	response := &remintv1.ReadResponse{}
	class := stateWork
	if request.Msg.Height != nil {
		class = s.selectWorkClass(*request.Msg.Height + 1)
	}
	work := s.newRunningWork(client, class)
	work.isCharged = true // By acquireItems.
	var rejectedQueries *remintv1.QuerySet
	err = work.runWork(ctx, func() error {
		height, values, err := s.gateway.readValues(ctx, keys, request.Msg.Height)
		if err != nil {
			rejectedQueries = findRejectedQueries(err, keyCounts)
			return err
		}
		response.Height = height
		response.Answers, err = s.makeAnswers(ctx, queries, keys, keyCounts, height, values)
		return err
	})
	if err != nil {
		err = ConvertError(err)
		if rejection, hasCode := errors.AsType[*connect.Error](err); hasCode && rejectedQueries != nil {
			rejectedQueries.WriteHeader(rejection.Meta())
		}
		return nil, err
	}
	answer := connect.NewResponse(response)
	if request.Msg.Height != nil {
		allowCaching(request, answer, fixedHeightPolicy)
	} else if response.Height >= request.Msg.MinHeight {
		allowCaching(request, answer, latestPolicy)
	}
	return answer, nil
}

// findRejectedQueries returns the queries whose keys have caused err, an error of readValues, or nil if it names no keys.
// keyCounts is the result of listKeys.
func findRejectedQueries(err error, keyCounts []int) *remintv1.QuerySet {
	unprovable, hasKeys := errors.AsType[*unprovableKeysError](err)
	if !hasKeys {
		return nil
	}
	var queries remintv1.QuerySet
	queryIndex, endIndex := -1, 0
	for _, keyIndex := range unprovable.indexes {
		for keyIndex >= endIndex {
			queryIndex++
			endIndex += keyCounts[queryIndex]
		}
		queries.AddIndex(queryIndex)
	}
	return &queries
}

func (s *service) ProveLatest(ctx context.Context, request *connect.Request[remintv1.ProveLatestRequest]) (*connect.Response[remintv1.ProveLatestResponse], error) {
	g, client, arrivedAt := s.gateway, identifyClient(request.Peer().Addr), s.gateway.env.Now()
	release, err := s.acquireItems(client, "queries", len(request.Msg.Queries))
	if err != nil {
		return nil, err
	}
	defer release()
	keys, _, err := s.listKeys(request.Msg.Queries)
	if err != nil {
		return nil, err
	}
	var proof LatestProof
	err = s.runWork(ctx, client, stateWork, func() (err error) {
		proof, err = g.ProveLatest(keys, request.Msg.MinHeight)
		return err
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	g.metrics.readTimer.Observe(g.env.Now().Sub(arrivedAt))
	answer := connect.NewResponse(&remintv1.ProveLatestResponse{Seal: wire.Encode(&proof.Seal), StateProof: proof.StateProof})
	if proof.Seal.Header.Height >= request.Msg.MinHeight {
		allowCaching(request, answer, latestPolicy)
	}
	return answer, nil
}

// listKeys returns the concatenated state keys of queries, and their number for each query.
func (s *service) listKeys(queries []*remintv1.Query) (keys []state.Key, keyCounts []int, err error) {
	keys, keyCounts = make([]state.Key, 0, 2*len(queries)), make([]int, len(queries))
	for index, query := range queries {
		previousCount := len(keys)
		keys = s.gateway.storefront.AppendQueryKeys(keys, query)
		keyCounts[index] = len(keys) - previousCount
		if keyCounts[index] == 0 {
			return nil, nil, newError(
				connect.CodeInvalidArgument, "query %d has no target, such as account or item, or the key of its key_link, "+
					"key_holder or key_status is not a public key of 32 or 33 bytes", index,
			)
		}
	}
	return keys, keyCounts, nil
}

// makeAnswers decodes values, those of the results of listKeys at height, and attaches their proofs.
func (s *service) makeAnswers(
	ctx context.Context, queries []*remintv1.Query, keys []state.Key, keyCounts []int, height uint64, values []ProvenValue,
) ([]*remintv1.Answer, error) {
	g := s.gateway
	references, err := g.readReferences(ctx, keys, values, height)
	if err != nil {
		return nil, err
	}
	var timeErr error
	getTimeMs := sync.OnceValue(func() (timeMs uint64) {
		timeMs, timeErr = g.getBlockTimeMs(height)
		return timeMs
	})
	answers := make([]*remintv1.Answer, len(queries))
	for queryIndex, keyCount := range keyCounts {
		records, proofs := make([][]byte, keyCount), make([][]byte, keyCount)
		var referenceProofs [][]byte
		for index, value := range values[:keyCount] {
			records[index], proofs[index] = value.Value, value.Proof
			referenceProofs = references.AppendProofs(referenceProofs, keys[index], value.Value)
		}
		answer, err := g.storefront.DecodeAnswer(queries[queryIndex], records, references, &g.committee.Parameters, getTimeMs)
		if err != nil {
			return nil, g.reportInvalidRecord(keys[0], err)
		}
		answer.Proofs, answer.ReferenceProofs = proofs, referenceProofs
		answers[queryIndex] = answer
		keys, values = keys[keyCount:], values[keyCount:]
	}
	return answers, timeErr
}
