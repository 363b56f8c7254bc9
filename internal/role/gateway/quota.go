package gateway

import (
	"io"
	"sync"

	"connectrpc.com/connect"

	"github.com/remint/remint/internal/protocol/peer"
)

// identifyClient returns the IPv4 address or the IPv6 /64 network of remoteAddress.
func identifyClient(remoteAddress string) string {
	switch address := peer.ParseAddress(remoteAddress); {
	case address.Is4():
		return address.String()
	case address.Is6():
		return address.String() + "/64"
	}
	return remoteAddress
}

// reservedClientCount is the number of clients that share the reserve of a quota.
const reservedClientCount = 512

// quota bounds a resource overall and per client. Only clients that hold at most reservedCount may exceed
// sharedLimit, so that a few addresses cannot exclude the others. It is safe for concurrent use.
type quota struct {
	name                                                string
	totalLimit, sharedLimit, clientLimit, reservedCount int
	// maxOverdraft is the largest single acquisition with which a client within reservedCount may exceed that.
	maxOverdraft int

	mutex        sync.Mutex
	totalCount   int
	clientCounts map[string]int
}

// newQuota returns a quota of which a client may hold half. A third is reserved, in shares of at least minShare.
func newQuota(name string, totalLimit, minShare int) *quota {
	return &quota{
		name: name, totalLimit: totalLimit, sharedLimit: totalLimit - totalLimit/3, clientLimit: totalLimit / 2,
		reservedCount: max(totalLimit/3/reservedClientCount, minShare), clientCounts: map[string]int{},
	}
}

// allowOverdrafts opens half of the reserve to overdrafts. The other half has as many shares as the whole had.
func (q *quota) allowOverdrafts(maxOverdraft int) {
	q.maxOverdraft, q.reservedCount = maxOverdraft, q.reservedCount/2
}

// acquire takes count units for client, or returns a resource_exhausted error that names the limit.
func (q *quota) acquire(client string, count int) (release func(), err error) {
	if err := q.extendAcquisition(client, 0, count); err != nil {
		return nil, err
	}
	return func() { q.release(client, count) }, nil
}

// extendAcquisition adds count units to an acquisition that has previousCount, with the errors of acquire.
func (q *quota) extendAcquisition(client string, previousCount, count int) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.clientCounts[client]+count > q.clientLimit {
		return newError(connect.CodeResourceExhausted, "address %s exceeds the limit of %d %s per address", client, q.clientLimit, q.name)
	}
	limit := q.sharedLimit
	if heldCount := q.clientCounts[client]; heldCount+count <= q.reservedCount {
		limit = q.totalLimit
	} else if heldCount-previousCount <= q.reservedCount && previousCount+count <= q.maxOverdraft {
		limit = (q.sharedLimit + q.totalLimit) / 2
	}
	if q.totalCount+count > limit {
		return newError(connect.CodeResourceExhausted, "the gateway is at its limit of %d %s", limit, q.name)
	}
	q.addCount(client, count)
	return nil
}

func (q *quota) getClientCount(client string) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.clientCounts[client]
}

func (q *quota) release(client string, count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addCount(client, -count)
}

func (q *quota) addCount(client string, count int) {
	q.totalCount += count
	if q.clientCounts[client] += count; q.clientCounts[client] == 0 {
		delete(q.clientCounts, client)
	}
}

// meteredBody charges the bytes of a request body to a quota as they arrive, because a request need
// not declare its length.
type meteredBody struct {
	io.ReadCloser
	quota     *quota
	client    string
	byteCount int
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if quotaErr := b.quota.extendAcquisition(b.client, b.byteCount, count); quotaErr != nil {
		return 0, quotaErr
	}
	b.byteCount += count
	return count, err
}
