// Package fetchtest lets a simulated test observe, drop and forge the transfers of package fetch.
package fetchtest

import (
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// Tracker remembers the requests in a world, so that a filter can tell to which object a reply belongs.
type Tracker struct{ requests map[transferKey]fetch.Request }

type transferKey struct {
	requester peer.ID
	id        uint64
}

// NewTracker observes world from now on.
func NewTracker(world *simulation.World) *Tracker {
	t := &Tracker{requests: map[transferKey]fetch.Request{}}
	world.AddObserver(func(from, _ peer.ID, message node.Message) {
		if request, isRequest := message.(*fetch.Request); isRequest {
			t.requests[transferKey{from, request.ID}] = *request
		}
	})
	return t
}

// IsData reports whether message, which is sent to recipient, is a fragment of an object of kind.
func (t *Tracker) IsData(recipient peer.ID, message node.Message, kind fetch.Kind) bool {
	fragment, isFragment := message.(*fetch.Fragment)
	return isFragment && t.requests[transferKey{recipient, fragment.ID}].Kind == kind
}

// IsRequest reports whether message requests an object of kind.
func IsRequest(message node.Message, kind fetch.Kind) bool {
	request, isRequest := message.(*fetch.Request)
	return isRequest && request.Kind == kind
}

// GetName returns the name of the object if message requests one of kind.
func GetName[N any, P interface {
	*N
	wire.Coder
}](message node.Message, kind fetch.Kind) (name N, isRequest bool) {
	isRequest = IsRequest(message, kind) && wire.Decode(message.(*fetch.Request).Name, P(&name)) == nil
	return name, isRequest
}

// Serve replaces the objects of kind at server by the results of load, with a quota that no test reaches.
func Serve[N any, P interface {
	*N
	wire.Coder
}](env node.Env, server *fetch.Server, kind fetch.Kind, load func(name *N, done func(fetch.Result))) {
	quota := fetch.Quota{Limiter: fetch.NewLimiter(env, 1<<30), MaxLoads: 1 << 20}
	fetch.Serve[N, P](server, kind, quota, load, peer.Executor, peer.Gateway, peer.Consensus)
}

// SendRequest asks server for the whole object with kind and name, and returns the ID of the request.
func SendRequest(env node.Env, server peer.ID, kind fetch.Kind, name wire.Coder) uint64 {
	request := &fetch.Request{ID: env.Random().Uint64(), Kind: kind, Name: wire.Encode(name), Length: 16 << 20}
	env.Send(request, server)
	return request.ID
}
