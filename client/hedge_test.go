package client

import (
	"testing"
	"time"

	"golang.org/x/time/rate"
)

const testHedgeDelay = 2 * time.Second

// hedgeFixture holds streams on the first of three gateways, and counts the attempts on the others.
type hedgeFixture struct {
	client       *Client
	streams      []*submitStream
	attemptCount int
}

// newHedgeFixture returns streamCount streams of 10 submissions.
func newHedgeFixture(t *testing.T, streamCount int) *hedgeFixture {
	c := &Client{ctx: t.Context(), config: Config{HedgeDelay: testHedgeDelay, PreferredCount: 1}, trialBudget: rate.NewLimiter(0, trialHedgeBurst)}
	c.selector = newGatewaySelector()
	for index := range 3 {
		c.gateways = append(c.gateways, &gateway{client: c, bit: 1 << index})
	}
	f := &hedgeFixture{client: c}
	for range streamCount {
		stream := &submitStream{hedger: newHedger(c.gateways[0])}
		for range 10 {
			stream.pending = append(stream.pending, f.newSubmission())
		}
		f.streams = append(f.streams, stream)
	}
	return f
}

func (f *hedgeFixture) newSubmission() *submission {
	s := &submission{openCopyCount: 1, transaction: &Transaction{expiryMs: 1 << 62}}
	s.client, s.active, s.tried, s.callback = f.client, 1, 1, func(*Receipt, error) {}
	s.enqueue = func(*gateway) {
		s.openCopyCount++
		f.attemptCount++
	}
	return s
}

// checkHedges gives each stream a keep-alive message at now, and checks the total of attempts and the
// number of streams that fail.
func (f *hedgeFixture) checkHedges(t *testing.T, now time.Duration, expectedAttemptCount, expectedFailureCount int) {
	t.Helper()
	failureCount := 0
	for _, stream := range f.streams {
		if stream.hedger.hedgeOverdue(now, stream.pending) != nil {
			failureCount++
		}
	}
	if f.attemptCount != expectedAttemptCount || failureCount != expectedFailureCount {
		t.Fatalf("attemptCount=%d and failureCount=%d, expected %d and %d", f.attemptCount, failureCount, expectedAttemptCount, expectedFailureCount)
	}
}

func TestSlowNetworkGetsOnlyTrialHedges(t *testing.T) {
	f := newHedgeFixture(t, 100)
	f.checkHedges(t, testHedgeDelay, 0, 0)
	f.checkHedges(t, time.Hour, trialHedgeBurst, 0)
	// The original is sealed, and another gateway happens to report it first.
	f.streams[0].hedger.trial.handleReceipt(f.client.gateways[1], &Receipt{Height: 1})
	f.checkHedges(t, time.Hour, trialHedgeBurst, 0)
	f.streams = f.streams[1:]
	f.checkHedges(t, 2*time.Hour, trialHedgeBurst, 0)
}

func TestWithheldTrialFailsEveryOverdueStream(t *testing.T) {
	f := newHedgeFixture(t, 100)
	f.checkHedges(t, time.Hour, trialHedgeBurst, 0)
	f.streams[0].hedger.trial.handleReceipt(f.client.gateways[1], &Receipt{Height: 1})
	f.checkHedges(t, time.Hour, trialHedgeBurst, 0)
	f.checkHedges(t, time.Hour+testHedgeDelay, trialHedgeBurst, 100)
}

func TestGatewayThatAnswersOnlyTheTrialLosesItsStream(t *testing.T) {
	f := newHedgeFixture(t, 1)
	f.checkHedges(t, time.Hour, 1, 0)
	f.streams[0].pending[0].handleReceipt(f.client.gateways[0], &Receipt{Height: 1})
	f.streams[0].pending[0] = nil
	f.checkHedges(t, time.Hour, 1, 0)
	f.checkHedges(t, time.Hour+testHedgeDelay, 10, 0)
}

func TestRefusedTrialIsRepeatedAfterALongOutage(t *testing.T) {
	f := newHedgeFixture(t, 1)
	f.client.gateways = f.client.gateways[:2]
	f.checkHedges(t, time.Hour, 1, 0)
	f.streams[0].pending[0].handleRefusal(f.client.gateways[1], &RefusalError{Code: RefusalOverloaded})
	f.checkHedges(t, time.Hour+testHedgeDelay, 1, 0)
	f.checkHedges(t, time.Hour+maxIntervalFactor*testHedgeDelay, 2, 0)
}

func TestOverloadEndsRoundAtTwoRefusals(t *testing.T) {
	f := newHedgeFixture(t, 0)
	for index := 3; index < MaxGateways; index++ {
		f.client.gateways = append(f.client.gateways, &gateway{client: f.client, bit: 1 << index})
	}
	s := f.newSubmission()
	var attempts []*gateway
	s.enqueue = func(g *gateway) {
		s.openCopyCount++
		attempts = append(attempts, g)
	}
	s.hedge()
	for index := 0; index < len(attempts); index++ {
		s.handleRefusal(attempts[index], &RefusalError{Code: RefusalOverloaded})
	}
	if len(attempts) != conclusiveRefusalCount || s.isDone.Load() || s.active != 1 {
		t.Fatalf("%d attempts with isDone=%t and active=%b, expected 2 and the original still open", len(attempts), s.isDone.Load(), s.active)
	}
}

func TestRefusedCopyIsNotReplacedWhileAnotherIsOpen(t *testing.T) {
	f := newHedgeFixture(t, 0)
	s, gateways := f.newSubmission(), f.client.gateways
	s.startAttempt(gateways[1])
	if s.handleRefusal(gateways[1], &RefusalError{Code: RefusalOverloaded}); f.attemptCount != 1 || s.isDone.Load() {
		t.Fatalf("attemptCount=%d isDone=%t after the refusal, expected 1 and false", f.attemptCount, s.isDone.Load())
	}
	if s.handleFailure(gateways[0], errSilent, true, 0); f.attemptCount != 2 {
		t.Fatalf("attemptCount=%d after the open copy failed, expected 2", f.attemptCount)
	}
}

// A hedge or a retry on another goroutine can run between the decision and the callback.
func TestNoCopyFollowsAConclusiveRefusal(t *testing.T) {
	f := newHedgeFixture(t, 0)
	s := f.newSubmission()
	s.enqueue, s.openCopyCount, s.overloaded = s.sendCopy, 0, 0b11
	s.temporaryRefusal = &RefusalError{Code: RefusalOverloaded}
	if s.decideRefusal(nil) == nil {
		t.Fatal("decideRefusal = nil, expected the refusal of two gateways")
	}
	s.hedge()
	if s.openCopyCount != 0 {
		t.Fatalf("openCopyCount=%d after the decision, expected 0", s.openCopyCount)
	}
}
