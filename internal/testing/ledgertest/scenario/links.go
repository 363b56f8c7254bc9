package scenario

import (
	"io"
	"net/http"
	"path"
	"slices"
	"sync/atomic"
	"time"
)

// A slow link carries slowLinkBytes of each response in each slowLinkInterval.
const slowLinkBytes, slowLinkInterval = 4 << 10, 20 * time.Millisecond

// applyLinkFault returns gateway with the fault of behavior below the API, if that has one.
func applyLinkFault(behavior string, gateway http.Handler) http.Handler {
	var pageCount atomic.Int64
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch method := path.Base(request.URL.Path); {
		case behavior == "frozen":
			writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
			_ = http.NewResponseController(writer).Flush()
			fallthrough
		case behavior == "silent", behavior == "stalling" && method != "GetStatus":
			_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
			<-request.Context().Done()
		case behavior == "interrupted_history" && method == "ListTransactions" && pageCount.Add(1)%3 == 0:
			writer.WriteHeader(http.StatusGatewayTimeout)
		case behavior == "slow_link":
			gateway.ServeHTTP(slowWriter{writer}, request)
		default:
			gateway.ServeHTTP(writer, request)
		}
	})
}

type slowWriter struct{ http.ResponseWriter }

func (w slowWriter) Write(data []byte) (byteCount int, err error) {
	for part := range slices.Chunk(data, slowLinkBytes) {
		if _, err := w.ResponseWriter.Write(part); err != nil {
			return byteCount, err
		}
		w.Flush()
		byteCount += len(part)
		time.Sleep(slowLinkInterval)
	}
	return byteCount, nil
}

func (w slowWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
