package gateway

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/remint/remint/internal/runtime/resources"
)

func TestQuotaBoundsEachClientAndTheTotal(t *testing.T) {
	q := newQuota("units", 21, 1)
	release, err := q.acquire("a", 10)
	if err != nil {
		t.Fatal(err)
	}
	for client, count := range map[string]int{"a": 1, "b": 6} {
		if _, err := q.acquire(client, count); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("acquire(%q, %d) has error %v, expected resource_exhausted", client, count, err)
		}
	}
	if release(); q.totalCount != 0 || len(q.clientCounts) != 0 {
		t.Errorf("totalCount=%d with %d clients after the release, expected 0", q.totalCount, len(q.clientCounts))
	}
}

func TestFullQuotaHasAReserveForSmallClients(t *testing.T) {
	const sharedLimit, smallCount = 1 << 16, 64
	q := newQuota("units", sharedLimit*3/2, 1)
	expectAdmission := func(client string, count int, expected bool) {
		t.Helper()
		if _, err := q.acquire(client, count); (err == nil) != expected {
			t.Fatalf("acquire(%q, %d) has error %v, expected admission=%t", client, count, err, expected)
		}
	}
	expectAdmission("first", sharedLimit/2, true)
	expectAdmission("second", sharedLimit/2, true)
	for index := range reservedClientCount {
		expectAdmission(fmt.Sprint(index), smallCount, true)
		expectAdmission(fmt.Sprint(index), 1, false)
	}
	expectAdmission("last", 1, false)
}

func TestFullResponseQuotaAdmitsOnePageAboveTheShare(t *testing.T) {
	const pageBytes = 500 << 10
	for _, memoryBytes := range []int64{resources.MinClientBytes, resources.MaxDefaultClientBytes} {
		q := newQuotas(resources.DivideMemory(memoryBytes)).responseBytes
		isAdmitted := func(client string, byteCount int) bool {
			_, err := q.acquire(client, byteCount)
			return err == nil
		}
		q.addCount("first", q.clientLimit)
		q.addCount("second", q.sharedLimit-q.clientLimit)
		if isAdmitted("second", 1) || isAdmitted("follower", maxResponseOverdraft+1) {
			t.Errorf("memoryBytes=%d: the reserve admitted a large client or a message above maxResponseOverdraft", memoryBytes)
		}
		if !isAdmitted("player", 1000) || !isAdmitted("player", pageBytes) || isAdmitted("player", pageBytes) {
			t.Errorf("memoryBytes=%d: expected exactly one page of %d bytes beside a small response", memoryBytes, pageBytes)
		}
		for index := range reservedClientCount {
			isAdmitted(fmt.Sprint(index), pageBytes)
		}
		expected := min(reservedClientCount, q.totalLimit/3/(128<<10))
		if shareCount := (q.totalLimit - q.totalCount) / q.reservedCount; shareCount < expected {
			t.Errorf("memoryBytes=%d: overdrafts left %d shares, expected at least %d", memoryBytes, shareCount, expected)
		}
	}
}

func TestTwoAddressesDoNotExcludeTheLargestRequest(t *testing.T) {
	quotas := newQuotas(resources.DivideMemory(1536 << 20))
	for _, q := range []*quota{quotas.items, quotas.requestBytes} {
		q.addCount("first", q.clientLimit)
		q.addCount("second", q.sharedLimit-q.clientLimit)
	}
	if _, err := quotas.items.acquire("player", maxRequestItems); err != nil {
		t.Error(err)
	}
	body := &meteredBody{ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat("x", maxRequestBytes))), quota: quotas.requestBytes, client: "player"}
	if _, err := io.ReadAll(body); err != nil {
		t.Error(err)
	}
}

func TestMeteredBodyStopsAtTheQuota(t *testing.T) {
	body := &meteredBody{ReadCloser: io.NopCloser(strings.NewReader(strings.Repeat("x", 5000))), quota: newQuota("bytes", 8000, 1)}
	if data, err := io.ReadAll(body); connect.CodeOf(err) != connect.CodeResourceExhausted || len(data) != body.quota.totalCount {
		t.Fatalf("read %d bytes with %d charged and error %v, expected resource_exhausted", len(data), body.quota.totalCount, err)
	}
}

func TestIdentifyClient(t *testing.T) {
	for address, expected := range map[string]string{
		"192.0.2.1:80": "192.0.2.1", "[::ffff:192.0.2.1]:81": "192.0.2.1", "[2001:db8::1:2]:80": "2001:db8::/64",
	} {
		if actual := identifyClient(address); actual != expected {
			t.Errorf("identifyClient(%q)=%q, expected %q", address, actual, expected)
		}
	}
}
