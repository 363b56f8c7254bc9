package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadline time.Time
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

func TestBlockStreamHasADeadlineOnlyDuringAWrite(t *testing.T) {
	recorder := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
	writer := &deadlineWriter{ResponseWriter: recorder, controller: http.NewResponseController(recorder), mayIdle: true}
	for range 2 {
		_, err := writer.Write([]byte("block"))
		require.NoError(t, err)
		require.NotZero(t, recorder.deadline)
		writer.Flush()
		require.Zero(t, recorder.deadline)
	}
}

// slowRecorder ages the deadline of writer during each write, and counts the writes that had a new one.
type slowRecorder struct {
	deadlineRecorder
	writer       *deadlineWriter
	renewalCount int
}

func (r *slowRecorder) Write(data []byte) (int, error) {
	if !r.deadline.IsZero() {
		r.renewalCount++
	}
	r.deadline, r.writer.renewedAt = time.Time{}, time.Now().Add(-transferTimeout)
	return r.ResponseRecorder.Write(data)
}

func TestLargeWriteRenewsItsDeadline(t *testing.T) {
	recorder := &slowRecorder{deadlineRecorder: deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}}
	recorder.writer = &deadlineWriter{ResponseWriter: recorder, controller: http.NewResponseController(recorder)}
	message := bytes.Repeat([]byte("abc"), 1<<20+1)
	byteCount, err := recorder.writer.Write(message)
	require.NoError(t, err)
	require.Len(t, message, byteCount)
	require.True(t, bytes.Equal(message, recorder.Body.Bytes()))
	require.Equal(t, 4, recorder.renewalCount)
}
