package objectstore

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// throttledService answers each request with an endless body that arrives at this number of bytes per second.
type throttledService int

func (s throttledService) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		for err := error(nil); err == nil; _, err = writer.Write(make([]byte, s)) {
			select {
			case <-time.After(time.Second):
			case <-request.Context().Done():
				writer.CloseWithError(context.Cause(request.Context()))
			}
		}
	}()
	header := http.Header{"Last-Modified": {time.Now().UTC().Format(http.TimeFormat)}}
	header.Set("Content-Range", "bytes 0-4194303/*")
	return &http.Response{StatusCode: http.StatusPartialContent, Header: header, Body: reader, Request: request}, nil
}

func TestSlowReadEndsAndTricklingReadTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const byteCount = 4 << 20
		readAtRate := func(bytesPerSecond int) ([]byte, error) {
			load := func() (Credentials, error) { return Credentials{"id", "secret", ""}, nil }
			config := BucketConfig{URL: "https://s3.invalid/ledger", LoadCredentials: load, transport: throttledService(bytesPerSecond)}
			bucket, err := NewBucket(t.Context(), config)
			require.NoError(t, err)
			return bucket.ReadRange("object", 0, byteCount)
		}
		data, err := readAtRate(100_000)
		require.NoError(t, err)
		require.Len(t, data, byteCount)

		startedAt := time.Now()
		_, err = readAtRate(100)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, readTimeout, time.Since(startedAt))
	})
}
