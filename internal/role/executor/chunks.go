package executor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
)

const (
	// maxCachedBytes bounds the chunk data of sealed results, about 15 s at 25,000 tx/s.
	maxCachedBytes = 384 << 20
	// Each peer may pull an even share of totalPullBytesPerSecond among the verifiers, but at least
	// minPullBytesPerSecond, which also bounds what the faulty third takes of the link (I14).
	totalPullBytesPerSecond = 512 << 20
	minPullBytesPerSecond   = 2 << 20
	// minPullBurstBytes covers the chunks that a verifier pulls when its supplier fails.
	minPullBurstBytes = 4 << 20
	// A request waits for a result at most maxWaitingDistance heights above the latest one.
	maxWaitingDistance = 8
	// maxWaitingRequests bounds the waiting requests of one verifier at one height.
	maxWaitingRequests = 32
)

type waitingRequest struct {
	sender  peer.ID
	request *protocol.ChunkRequest
}

// waitingList holds the requests for a height that is about to be executed.
type waitingList struct {
	requests []waitingRequest
	counts   map[peer.ID]int
}

// chunkServer answers requests for the chunk data of unsealed and recently sealed results.
type chunkServer struct {
	env     node.Env
	primary *replica.Primary
	results *resultList
	limiter *fetch.Limiter
	waiting map[uint64]*waitingList

	// cache holds the chunk data of sealed results by result ID.
	cache *cache.FIFO[protocol.Hash, [][]byte]

	pullCounter prometheus.Counter
}

func newChunkServer(env node.Env, committee *protocol.Committee, primary *replica.Primary, results *resultList) *chunkServer {
	pullRate := max(minPullBytesPerSecond, totalPullBytesPerSecond/len(committee.Verifiers))
	c := &chunkServer{
		env: env, primary: primary, results: results,
		limiter: fetch.NewLimiterWithBurst(env, pullRate, max(pullRate/2, minPullBurstBytes)),
		waiting: map[uint64]*waitingList{}, cache: cache.NewFIFO[protocol.Hash, [][]byte](int(resources.ScaleToMemory(maxCachedBytes))),
		pullCounter: node.NewCounter(env, "remint_executor_pulled_bytes_total", "Chunk data sent on request."),
	}
	node.Handle(env, c.handleRequest, peer.Verifier)
	fetch.Serve(primary.Server(), fetch.Chunk, fetch.Quota{Limiter: c.limiter, MaxLoads: 1}, func(name *protocol.ChunkRequest, done func(fetch.Result)) {
		data := c.findChunk(name)
		c.pullCounter.Add(float64(len(data)))
		done(fetch.Result{Data: data})
	}, peer.Gateway)
	return c
}

func (c *chunkServer) handleRequest(sender peer.ID, request *protocol.ChunkRequest) {
	if !c.addWaiting(sender, request) {
		c.sendReply(sender, request)
	}
}

// addWaiting defers a verifier's request for a result that the executor is about to finish.
func (c *chunkServer) addWaiting(sender peer.ID, request *protocol.ChunkRequest) bool {
	headHeight := c.primary.GetHead().Height
	if c.primary.IsCatchingUp() || request.Height <= headHeight || request.Height-headHeight > maxWaitingDistance {
		return false
	}
	list := c.waiting[request.Height]
	if list == nil {
		list = &waitingList{counts: map[peer.ID]int{}}
		c.waiting[request.Height] = list
	}
	if list.counts[sender] >= maxWaitingRequests {
		return false
	}
	list.counts[sender]++
	list.requests = append(list.requests, waitingRequest{sender, request})
	return true
}

// answerWaiting answers the requests for height, which has just been executed or sealed.
func (c *chunkServer) answerWaiting(height uint64) {
	if list := c.waiting[height]; list != nil {
		delete(c.waiting, height)
		for _, waiting := range list.requests {
			c.sendReply(waiting.sender, waiting.request)
		}
	}
}

// findChunk returns the data of a chunk, or nil.
func (c *chunkServer) findChunk(request *protocol.ChunkRequest) []byte {
	chunkData := c.cache.Get(request.ResultID)
	if r := c.results.getResult(request.Height); r != nil && r.id == request.ResultID {
		chunkData = r.output.ChunkData
	}
	if request.ChunkIndex >= len(chunkData) {
		return nil
	}
	return chunkData[request.ChunkIndex]
}

// sendReply sends no data if the chunk is absent or sender is over its rate.
func (c *chunkServer) sendReply(sender peer.ID, request *protocol.ChunkRequest) {
	reply := &protocol.ChunkReply{ResultID: request.ResultID, ChunkIndex: request.ChunkIndex}
	if data := c.findChunk(request); data != nil && c.limiter.AdmitRequest(sender) {
		reply.Data = data
		c.limiter.ChargeReply(sender, len(reply.Data))
		c.pullCounter.Add(float64(len(reply.Data)))
	}
	c.env.Send(reply, sender)
}

func (c *chunkServer) cacheSealed(r *result) {
	if len(r.output.ChunkData) > 0 {
		c.cache.Add(r.id, r.output.ChunkData, countRetainedBytes(r.output.ChunkData))
	}
}

func countRetainedBytes(chunkData [][]byte) (byteCount int) {
	for _, data := range chunkData {
		byteCount += cap(data)
	}
	return byteCount
}
