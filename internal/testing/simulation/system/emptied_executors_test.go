//go:build fakecrypto

package system

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// No executor's copy of the chain reaches back as far as a batch may live.
func TestProcedureResumesAfterEachExecutorWasEmptied(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 3*time.Second)
		s.runFor(3 * time.Minute)
		for _, m := range s.listMembers(peer.Executor) {
			m.RestartWithEmptyDisk()
			s.waitUntilReady(m)
		}
		members := s.listMembers(peer.Consensus)
		s.resumeOrderingAfterFullStop(members)
		s.waitUntilReady(members...)
	})
}
