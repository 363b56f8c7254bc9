//go:build linux

package test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// floodClients describes the senders of a costlyRequest. Each repeats it at once, unless isSlow: it then reads no response.
type floodClients struct {
	addressCount, requestsPerAddress int
	isSlow                           bool
}

func (c floodClients) String() string {
	if c.isSlow {
		return fmt.Sprintf("%dx%d,slow", c.addressCount, c.requestsPerAddress)
	}
	return fmt.Sprintf("%dx%d", c.addressCount, c.requestsPerAddress)
}

const floodResultHeader = "accepted\trefused\tcores\tcores_after\tmib\tplayer_p50_ms\tplayer_p99_ms\tplayer_errors\tlag_heights"

// openAddressClient returns a client whose connections come from the loopback address 127.0.network.host.
func openAddressClient(network, host int) *http.Client {
	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, byte(network), byte(host))}}
	return &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 64}}
}

// postRequest passes the body of a response with status 200 to read.
func (n *network) postRequest(ctx context.Context, client *http.Client, request costlyRequest, read func(io.Reader) error) error {
	body, contentType := []byte(request.body), "application/json"
	if strings.Contains(request.method, "/Stream") || strings.HasSuffix(request.method, "/Submit") {
		body, contentType = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...), "application/connect+json"
	}
	post, err := http.NewRequestWithContext(ctx, http.MethodPost, n.Gateways[0]+"/remint.v1."+request.method, bytes.NewReader(body))
	if err != nil {
		return err
	}
	post.Header.Set("Content-Type", contentType)
	response, err := client.Do(post)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s has status %d: %s", request.method, response.StatusCode, text)
	}
	return read(response.Body)
}

func discardBody(body io.Reader) error {
	_, err := io.Copy(io.Discard, body)
	return err
}

// measureFlood returns the columns of floodResultHeader.
func (n *network) measureFlood(request costlyRequest, clients floodClients, duration time.Duration) string {
	ctx, cancel := context.WithCancel(n.Context())
	defer cancel()
	var group sync.WaitGroup
	var acceptedCount, refusedCount, streamHeight atomic.Int64
	streamHeight.Store(int64(n.getStatus().SealedHeight))
	group.Go(func() { n.followBlocks(ctx, &streamHeight) })
	read := func(body io.Reader) error {
		if acceptedCount.Add(1); clients.isSlow {
			<-ctx.Done()
		}
		return discardBody(body)
	}
	for address := range clients.addressCount {
		client := openAddressClient(1, address+1)
		for range clients.requestsPerAddress {
			group.Go(func() {
				defer client.CloseIdleConnections()
				for ctx.Err() == nil {
					if n.postRequest(ctx, client, request, read) != nil && ctx.Err() == nil {
						refusedCount.Add(1)
						time.Sleep(100 * time.Millisecond)
					}
				}
			})
		}
	}
	var latencies []time.Duration
	var errorCount int
	group.Go(func() { latencies, errorCount = n.measurePlayer(ctx) })
	coreCount := n.measureGatewayCores(duration)
	residentBytes := n.sumMetric("process_resident_memory_bytes", "gateway-0")
	sealedHeight := int64(n.sumMetric("remint_replica_sealed_height", "gateway-0"))
	lagHeights := max(sealedHeight-streamHeight.Load(), 0)
	cancel()
	group.Wait()
	slices.Sort(latencies)
	getPercentileMs := func(percent int) float64 { return latencies[len(latencies)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%d\t%d\t%.1f\t%.1f\t%.0f\t%.1f\t%.1f\t%d\t%d", acceptedCount.Load(), refusedCount.Load(), coreCount,
		n.measureGatewayCores(duration/4), residentBytes/(1<<20), getPercentileMs(50), getPercentileMs(99), errorCount, lagHeights)
}

func (n *network) measureGatewayCores(duration time.Duration) float64 {
	startSeconds, startTime := n.sumMetric("process_cpu_seconds_total", "gateway-0"), time.Now()
	time.Sleep(duration)
	return (n.sumMetric("process_cpu_seconds_total", "gateway-0") - startSeconds) / time.Since(startTime).Seconds()
}

// followBlocks advances height with a stream of the blocks above it, until ctx ends.
func (n *network) followBlocks(ctx context.Context, height *atomic.Int64) {
	request := costlyRequest{method: "LedgerService/StreamBlocks", body: fmt.Sprintf(`{"fromHeight":%d}`, height.Load()+1)}
	// An early end shows as lag.
	_ = n.postRequest(ctx, openAddressClient(2, 1), request, func(body io.Reader) error {
		for reader, prefix := bufio.NewReader(body), make([]byte, 5); ; height.Add(1) {
			if _, err := io.ReadFull(reader, prefix); err != nil || prefix[0] != 0 {
				return err
			}
			if _, err := reader.Discard(int(binary.BigEndian.Uint32(prefix[1:]))); err != nil {
				return err
			}
		}
	})
}

// measurePlayer times a small request of each class of work in turn, until ctx ends. The last latency may be cut short.
func (n *network) measurePlayer(ctx context.Context) (latencies []time.Duration, errorCount int) {
	client := openAddressClient(2, 2)
	defer client.CloseIdleConnections()
	requests := []costlyRequest{
		{method: "LedgerService/Read", body: `{"queries":[{"account":5}]}`},
		{method: "StorefrontService/ListListings", body: fmt.Sprintf(`{"drop":%d,"page":{"limit":1}}`, costlyDrop)},
		{method: "StorefrontService/ListTransactions", body: fmt.Sprintf(`{"account":%d,"page":{"limit":1}}`, costlyOwner)},
	}
	for index := 0; index == 0 || ctx.Err() == nil; index++ {
		startTime := time.Now()
		if err := n.postRequest(ctx, client, requests[index%len(requests)], discardBody); err != nil && ctx.Err() == nil {
			if errorCount++; errorCount == 1 {
				n.Log(err)
			}
		}
		latencies = append(latencies, time.Since(startTime))
		time.Sleep(5 * time.Millisecond)
	}
	return latencies, errorCount
}
