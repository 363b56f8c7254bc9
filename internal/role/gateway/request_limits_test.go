package gateway

import (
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
