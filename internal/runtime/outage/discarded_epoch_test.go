package outage

import (
	"encoding/json"
	"log/slog"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestDiagnosisFollowsADiscardOfEpochs(t *testing.T) {
	committee := &protocol.Committee{Epoch: 2, Clusters: make([][]int, 1)}
	monitor := NewMonitor(Config{Logger: slog.New(slog.DiscardHandler), GetCommittee: func() *protocol.Committee { return committee }}, committee)
	committee = &protocol.Committee{Epoch: 1}
	monitor.publishChange(committee, func(r *report) { r.Findings = []finding{{stallCause: causeOrdering}} })
	// A check of an earlier epoch may end late.
	monitor.publishChange(&protocol.Committee{}, func(r *report) { r.Findings = nil })

	response := httptest.NewRecorder()
	monitor.ServeHTTP(response, nil)
	var diagnosis protocol.Diagnosis
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &diagnosis))
	require.EqualValues(t, 1, diagnosis.Epoch)
	require.Len(t, diagnosis.Stalls, 1)
}
