package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// A leader whose clock is slow proposes the earliest valid time, as a faulty one would after an outage.
func TestBackdatedBlockIsNotFinalized(t *testing.T) {
	t.Parallel()
	for slowIndex := range 4 {
		n := startNetwork(t, 1, 4)
		n.machines[slowIndex].SetClockSkew(-time.Hour)
		for _, machine := range n.machines {
			machine.Crash()
		}
		n.RunFor(time.Minute)
		// Blocks that were proposed before the outage may still be finalized.
		maxOldTimeMs := uint64(n.Now().Add(-time.Minute).UnixMilli())
		minNewTimeMs := uint64(n.Now().UnixMilli())
		for _, machine := range n.machines {
			machine.Restart()
		}
		n.requireProgress()
		n.RunFor(5 * time.Second)
		for height, block := range n.blocks {
			if block.Header.TimeMs > maxOldTimeMs {
				require.GreaterOrEqual(t, block.Header.TimeMs, minNewTimeMs, "slowIndex=%d, height=%d",
					slowIndex, height)
			}
		}
	}
}

func TestProgressWhenHalfOfTheClocksAreFast(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	n.machines[0].SetClockSkew(time.Hour)
	n.machines[1].SetClockSkew(time.Hour)
	n.runLoad(loadInterval, 3*time.Second)
	n.requireProgress()
}

func TestRepeatedCertificateRequestIsAnsweredOnce(t *testing.T) {
	t.Parallel()
	n := startNetwork(t, 1, 4)
	// Without a quorum, the certificate stays in the pool.
	n.Partition(n.machines[:2], n.machines[2:])
	n.RunFor(time.Second)
	certificate := n.makeCertificate(100)
	n.sendNotice(certificate)
	n.RunFor(time.Second)
	answerCount := 0
	n.AddObserver(func(from, _ peer.ID, message node.Message) {
		_, isNotice := message.(*protocol.CertificateNotice)
		if isNotice && from == n.machines[0].ID() {
			answerCount++
		}
	})
	for range 10 {
		n.machines[1].Env().Send(&protocol.CertificateRequest{Header: certificate.Header}, n.machines[0].ID())
	}
	n.RunFor(time.Second)
	require.Equal(t, 1, answerCount)
}
