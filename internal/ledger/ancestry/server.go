package ancestry

import (
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// A reply ends at maxReplyHeaders, which take about 1 MB. maxHeaderBytes bounds the encoding of each.
	maxReplyHeaders = 8192
	maxHeaderBytes  = 2 << 10
	// servedBytesPerSecond, about 80,000 headers, is the quota of a member.
	servedBytesPerSecond = 12 << 20
)

// headerList is an object of kind fetch.Headers, whose name is a heights.Range. It descends from the range's last height.
type headerList []protocol.ResultHeader

// Code implements wire.Coder.
func (l *headerList) Code(c *wire.Codec) {
	wire.List(c, (*[]protocol.ResultHeader)(l), maxReplyHeaders)
}

// HeaderReader returns the result header of height.
type HeaderReader func(height uint64) (*protocol.ResultHeader, error)

// ServeHeaders makes server answer the Tracers of other nodes. It calls read off the loop.
func ServeHeaders(env node.Env, server *fetch.Server, read HeaderReader) {
	quota := fetch.Quota{Limiter: fetch.NewLimiter(env, servedBytesPerSecond), MaxLoads: 1}
	fetch.Serve(server, fetch.Headers, quota, fetch.LoadOffLoop(env, func(span *heights.Range) (result fetch.Result) {
		var headers headerList
		for height := span.Last; height >= span.First && len(headers) < maxReplyHeaders; height-- {
			header, err := read(height)
			if err != nil {
				break
			}
			headers = append(headers, *header)
		}
		if len(headers) > 0 {
			result.Data = wire.Encode(&headers)
		}
		return result
	}), peer.Consensus, peer.Executor, peer.Gateway)
}
