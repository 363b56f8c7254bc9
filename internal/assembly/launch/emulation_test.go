package launch

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestEmulationDelaysOnlyBetweenRegions(t *testing.T) {
	self := peer.ID{Role: peer.Executor, Index: 1}
	if (Emulation{}).makeDelayFunc(self) != nil {
		t.Error("RoundTrip=0 has a delay function, expected nil")
	}
	getDelay := Emulation{RoundTrip: 80 * time.Millisecond}.makeDelayFunc(self)
	for to, expected := range map[peer.ID]time.Duration{
		{Role: peer.Verifier, Index: 4}: 0, {Role: peer.Verifier, Index: 5}: 40 * time.Millisecond,
		{Role: peer.Worker, Index: 0}: 0, {Role: peer.Gateway, Index: 1}: 40 * time.Millisecond,
	} {
		if actual := getDelay(to); actual != expected {
			t.Errorf("the delay from %s to %s is %s, expected %s", self, to, actual, expected)
		}
	}
}
