package consensus

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
)

func TestBacklogExcludesBatchesThatNoBlockMayOrderYet(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	expected := n.nodes[0].GetStatus().Backlog
	n.sendNotice(n.makeCertificate(2 * protocol.MaxBatchLifetime))
	n.RunFor(time.Second)
	if backlog := n.nodes[0].GetStatus().Backlog; backlog != expected {
		t.Fatalf("Backlog=%d, expected %d", backlog, expected)
	}
}
