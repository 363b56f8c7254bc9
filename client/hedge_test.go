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

// newHedgeFixture returns streamCount streams of 10 submissions, which have been open for age.
func newHedgeFixture(t *testing.T, streamCount int, age time.Duration) *hedgeFixture {
	c := &Client{ctx: t.Context(), config: Config{HedgeDelay: testHedgeDelay, PreferredCount: 1}, trialBudget: rate.NewLimiter(0, trialHedgeBurst)}
	for index := range 3 {
		c.gateways = append(c.gateways, &gateway{client: c, bit: 1 << index})
	}
	f, startTime := &hedgeFixture{client: c}, time.Now().Add(-age)
	for range streamCount {
		stream := &submitStream{gateway: c.gateways[0], startTime: startTime, hedgeTime: startTime.Add(testHedgeDelay)}
		for range 10 {
			stream.pending = append(stream.pending, f.newSubmission(startTime))
		}
		f.streams = append(f.streams, stream)
	}
	return f
}

func (f *hedgeFixture) newSubmission(startTime time.Time) *submission {
	s := &submission{startTime: startTime, openCopyCount: 1, transaction: &Transaction{expiryMs: 1 << 62}}
	s.client, s.active, s.tried, s.callback = f.client, 1, 1, func(*Receipt, error) {}
	s.enqueue = func(*gateway) {
		s.openCopyCount++
		f.attemptCount++
	}
	return s
}

func (f *hedgeFixture) requireAttemptCount(t *testing.T, expected int) {
	t.Helper()
	for _, stream := range f.streams {
		if _, err := stream.reviewPending(); err != nil {
			t.Fatal(err)
		}
	}
	if f.attemptCount != expected {
		t.Fatalf("attemptCount=%d, expected %d", f.attemptCount, expected)
	}
}

func TestSlowNetworkGetsOnlyTrialHedges(t *testing.T) {
	f := newHedgeFixture(t, 100, time.Hour)
	f.requireAttemptCount(t, trialHedgeBurst)
	// The original is sealed, and another gateway happens to report it first.
	f.client.gateways[0].outcomeTime.advanceTo(time.Now().Add(time.Hour))
	f.streams[0].trial.handleReceipt(f.client.gateways[1], &Receipt{Height: 1})
	f.streams = f.streams[1:]
	f.requireAttemptCount(t, trialHedgeBurst)
}

func TestEvidenceHedgesEverySubmission(t *testing.T) {
	for name, addEvidence := range map[string]func(*hedgeFixture){
		"a later submission executes": func(f *hedgeFixture) {
			f.newSubmission(time.Now()).handleReceipt(f.client.gateways[0], &Receipt{Height: 1})
		},
		"only another gateway supplies outcomes": func(f *hedgeFixture) {
			s := f.newSubmission(f.streams[0].startTime)
			s.overdueGateway.Store(f.client.gateways[0])
			s.handleReceipt(f.client.gateways[1], &Receipt{Height: 1})
		},
		"the gateway is avoided": func(f *hedgeFixture) { f.client.gateways[0].isAvoided.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newHedgeFixture(t, 100, time.Hour)
			addEvidence(f)
			f.requireAttemptCount(t, 1000)
			f.requireAttemptCount(t, 1000)
		})
	}
}

func TestExecutedTrialHedgesItsStream(t *testing.T) {
	f := newHedgeFixture(t, 1, time.Hour)
	f.requireAttemptCount(t, 1)
	stream := f.streams[0]
	stream.trial.executedTime.Store(time.Now().Add(-testHedgeDelay).UnixNano())
	stream.pending[0] = nil
	f.requireAttemptCount(t, 10)
}

func TestEarlierExecutionIsNoEvidence(t *testing.T) {
	f := newHedgeFixture(t, 100, time.Hour)
	resubmission := f.newSubmission(time.Now())
	resubmission.startHeight = 5
	resubmission.handleReceipt(f.client.gateways[0], &Receipt{Height: 5})
	f.requireAttemptCount(t, trialHedgeBurst)
}

func TestOverloadEndsRoundAtTwoRefusals(t *testing.T) {
	f := newHedgeFixture(t, 0, 0)
	f.client.config.PreferredCount = 0
	for index := 3; index < MaxGateways; index++ {
		f.client.gateways = append(f.client.gateways, &gateway{client: f.client, bit: 1 << index})
	}
	s := f.newSubmission(time.Now())
	var attempts []*gateway
	s.enqueue = func(g *gateway) {
		s.openCopyCount++
		attempts = append(attempts, g)
	}
	s.overdueGateway.Store(f.client.gateways[0])
	s.hedge()
	for index := 0; index < len(attempts); index++ {
		s.handleRefusal(attempts[index], &RefusalError{Code: RefusalOverloaded})
	}
	if len(attempts) != conclusiveRefusalCount || s.isDone.Load() || s.active != 1 {
		t.Fatalf("%d attempts with isDone=%t and active=%b, expected 2 and the original still open", len(attempts), s.isDone.Load(), s.active)
	}
}

func TestRefusedCopyIsNotReplacedWhileAnotherIsOpen(t *testing.T) {
	f := newHedgeFixture(t, 0, 0)
	s, gateways := f.newSubmission(time.Now()), f.client.gateways
	s.startAttempt(gateways[1])
	if s.handleRefusal(gateways[1], &RefusalError{Code: RefusalOverloaded}); f.attemptCount != 1 || s.isDone.Load() {
		t.Fatalf("attemptCount=%d isDone=%t after the refusal, expected 1 and false", f.attemptCount, s.isDone.Load())
	}
	if s.handleFailure(gateways[0], errSilent, true); f.attemptCount != 2 {
		t.Fatalf("attemptCount=%d after the open copy failed, expected 2", f.attemptCount)
	}
}

func TestRefusedHedgeIsRepeatedAfterALongOutage(t *testing.T) {
	f := newHedgeFixture(t, 1, time.Hour)
	f.client.gateways = f.client.gateways[:2]
	f.client.gateways[0].isAvoided.Store(true)
	f.requireAttemptCount(t, 10)
	stream := f.streams[0]
	for _, s := range stream.pending {
		s.handleRefusal(f.client.gateways[1], &RefusalError{Code: RefusalOverloaded})
	}
	f.requireAttemptCount(t, 10)
	stream.hedgeTime = stream.hedgeTime.Add(-maxHedgeFactor * testHedgeDelay)
	f.requireAttemptCount(t, 20)
}
