package ancestry

import (
	"fmt"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// FetchAncestors is for a node without a Store. It asks sources until one has the result of span.Last, whose ID is lastID, and
// calls deliver with that header and some of its ancestors in span, in descending order.
func FetchAncestors(fetcher *fetch.Fetcher, sources []peer.ID, span heights.Range, lastID protocol.Hash, deliver func([]protocol.ResultHeader)) {
	fetch.Start(fetcher, fetch.Spec{
		Kind: fetch.Headers, Timeout: traceInterval, KeepsOrder: true, ExpectedBytes: expectedReplyBytes, MaxBytes: maxReplyHeaders * maxHeaderBytes,
		ListSources: func() []peer.ID { return sources }, GetName: fetch.UseName(&span),
	}, func(_, data []byte) (headerList, error) {
		headers, err := decodeHeaders(span, data)
		expectedID := lastID
		for index := 0; err == nil && index < len(headers); index++ {
			if headers[index].ComputeID() != expectedID {
				err = fmt.Errorf("result of height %d: %w", headers[index].Height, ErrOtherChain)
			}
			expectedID = headers[index].Parent
		}
		return headers, err
	}, func(_ peer.ID, headers headerList) { deliver(headers) })
}

// decodeHeaders decodes the reply to a request for span.
func decodeHeaders(span heights.Range, data []byte) (headers headerList, err error) {
	if err := wire.Decode(data, &headers); err != nil {
		return nil, err
	}
	if len(headers) == 0 || headers[0].Height != span.Last || uint64(len(headers)) > span.CountHeights() {
		return nil, fmt.Errorf("%d result headers, expected some of the heights %s, from the last", len(headers), heights.Set{span})
	}
	return headers, nil
}
