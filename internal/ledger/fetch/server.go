package fetch

import (
	"hash/crc32"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// An object is retained for the requests of its further ranges, until retentionTimeout after the last one.
	// A request for one that is no longer retained loads it again.
	retentionTimeout = time.Minute
	maxRetainedBytes = 64 << 20
)

// Result is the outcome of a load. The object is absent if Data is empty, unless IsBusy.
type Result struct {
	// Data must not change afterwards.
	Data []byte
	// ExtraCostBytes is charged in addition to Data.
	ExtraCostBytes int
	// IsBusy and FirstHeight are those of a Refusal.
	IsBusy      bool
	FirstHeight uint64
}

// Server answers the requests of Fetchers. It may be used only from the loop.
type Server struct {
	env      node.Env
	handlers map[Kind]*handler
	// responses holds the transfers that are being loaded or sent, and those in retained.
	responses map[responseKey]*response
	// retained is in the order of loading.
	retained []*response
}

type handler struct {
	quota Quota
	roles []peer.Role
	loads loadCounter
	load  func(name []byte, done func(Result))
}

type responseKey struct {
	requester peer.ID
	id        uint64
}

// response is the server's side of a transfer.
type response struct {
	key   responseKey
	party node.Party
	// data is nil until it is loaded.
	data     []byte
	checksum uint32
	// unsentBytes is the part of data that has been charged and not sent.
	unsentBytes int
	// jobCount counts the load and the ranges that are being sent.
	jobCount     int
	cancelExpiry func()
}

// NewServer returns a server without any kind.
func NewServer(env node.Env) *Server {
	s := &Server{env: env, handlers: map[Kind]*handler{}, responses: map[responseKey]*response{}}
	node.Handle(env, s.handleRequest, fetchingRoles...)
	node.Handle(env, s.handleProbe, fetchingRoles...)
	return s
}

// Serve makes s answer the requests of roles for kind. load runs on the loop, and must call done there once, however late.
func Serve[N any, P interface {
	*N
	wire.Coder
}](s *Server, kind Kind, quota Quota, load func(name *N, done func(Result)), roles ...peer.Role) {
	s.handlers[kind] = &handler{quota: quota, roles: roles, loads: loadCounter{counts: map[node.Party]int{}}, load: func(data []byte, done func(Result)) {
		if name := new(N); wire.Decode(data, P(name)) == nil {
			load(name, done)
		} else {
			done(Result{})
		}
	}}
}

// LoadOffLoop returns a load function for Serve that calls read in the work of env.
func LoadOffLoop[N any](env node.Env, read func(name *N) Result) func(*N, func(Result)) {
	return func(name *N, done func(Result)) {
		var result Result
		env.Go(func() { result = read(name) }, func() { done(result) })
	}
}

func (s *Server) handleRequest(sender peer.ID, request *Request) {
	h, key := s.handlers[request.Kind], responseKey{sender, request.ID}
	r, party := s.responses[key], node.GetParty(s.env, sender)
	switch {
	case h == nil || !slices.Contains(h.roles, sender.Role):
		s.env.Send(&Refusal{ID: request.ID}, sender)
	case r != nil && r.data == nil:
	case r != nil && r.countRangeBytes(request) <= r.unsentBytes:
		s.sendRange(r, request)
	case !h.loads.hasCapacity(sender.Role, party, h.quota.MaxLoads) || !h.quota.Limiter.AdmitRequest(sender):
		s.env.Send(&Refusal{ID: request.ID, IsBusy: true}, sender)
	case r != nil:
		h.quota.Limiter.ChargeReply(sender, r.countRangeBytes(request))
		r.unsentBytes += r.countRangeBytes(request)
		s.sendRange(r, request)
	default:
		s.startLoad(h, &response{key: key, party: party, jobCount: 1, cancelExpiry: func() {}}, request)
	}
}

func (r *response) countRangeBytes(request *Request) int {
	return max(min(request.Length, len(r.data)-request.Offset), 0)
}

func (s *Server) startLoad(h *handler, r *response, request *Request) {
	requester := r.key.requester
	s.responses[r.key] = r
	h.loads.addCount(requester.Role, r.party, 1)
	h.load(request.Name, func(result Result) {
		h.loads.addCount(requester.Role, r.party, -1)
		h.quota.Limiter.ChargeReply(requester, len(result.Data)+result.ExtraCostBytes)
		if r.jobCount--; len(result.Data) == 0 {
			delete(s.responses, r.key)
			s.env.Send(&Refusal{ID: request.ID, IsBusy: result.IsBusy, FirstHeight: result.FirstHeight}, requester)
			return
		}
		r.data, r.unsentBytes, r.checksum = result.Data, len(result.Data), crc32.ChecksumIEEE(result.Data)
		if r.countRangeBytes(request) < len(r.data) {
			s.retainResponse(r)
		}
		s.sendRange(r, request)
	})
}

// retainResponse evicts the oldest objects of the party that holds the most bytes.
func (s *Server) retainResponse(added *response) {
	for s.retained = append(s.retained, added); len(s.retained) > 1; {
		byteCounts, totalBytes := map[node.Party]int{}, 0
		for _, r := range s.retained {
			// The fixed cost bounds the number of objects too.
			byteCounts[r.party] += len(r.data) + FragmentBytes
			totalBytes += len(r.data) + FragmentBytes
		}
		if totalBytes <= maxRetainedBytes {
			return
		}
		s.removeResponse(slices.MaxFunc(s.retained, func(a, b *response) int { return byteCounts[a.party] - byteCounts[b.party] }))
	}
}

func (s *Server) removeResponse(r *response) {
	r.cancelExpiry()
	s.retained = slices.DeleteFunc(s.retained, func(other *response) bool { return other == r })
	if s.responses[r.key] == r {
		delete(s.responses, r.key)
	}
}

func (s *Server) sendRange(r *response, request *Request) {
	// A range beyond the object's end is answered with its first fragment, which tells the requester its size.
	start, end := request.Offset, request.Offset+r.countRangeBytes(request)
	if start >= len(r.data) {
		start, end = 0, min(FragmentBytes, len(r.data))
	}
	// An empty range costs a fragment, so that the requests without a charge are bounded.
	r.jobCount, r.unsentBytes = r.jobCount+1, r.unsentBytes-max(end-start, FragmentBytes)
	s.env.Go(func() {
		for offset := start; offset < end; offset += FragmentBytes {
			data := r.data[offset:min(offset+FragmentBytes, end)]
			s.env.Send(&Fragment{ID: request.ID, Checksum: r.checksum, Size: len(r.data), Offset: offset, Data: data}, r.key.requester)
		}
	}, func() {
		r.cancelExpiry()
		if r.jobCount--; r.unsentBytes > 0 && s.responses[r.key] == r {
			r.cancelExpiry = s.env.After(retentionTimeout, func() { s.removeResponse(r) })
		} else if r.jobCount == 0 {
			s.removeResponse(r)
		}
	})
}

func (s *Server) handleProbe(sender peer.ID, probe *Probe) {
	r := s.responses[responseKey{sender, probe.ID}]
	s.env.Send(&ProbeReply{Probe: *probe, IsPending: r != nil && r.jobCount > 0}, sender)
}
