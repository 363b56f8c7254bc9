package forwarding

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	executorCount, verifierCount, siteCount = 10, 150, 3
	wideAreaDelay                           = 40 * time.Millisecond
	// reportGap is that of frequent reports, and silenceLimit the time after which an executor finds their verifier silent.
	reportGap, silenceLimit = 60 * time.Millisecond, 108 * time.Millisecond
	maxForwardingDelay      = minBundleGap + 2*time.Millisecond
)

// observation is what one executor got from one verifier.
type observation struct {
	reportedAt time.Time
	maxSilence time.Duration
	// delays holds the time that each approval took, by its Height.
	delays map[uint64]time.Duration
}

// fixture has three sites. Each verifier sends an approval every reportGap, whose Height is the time in nanoseconds.
type fixture struct {
	*testing.T
	*simulation.World
	executors, verifiers []*simulation.Node
	observations         [executorCount][verifierCount]observation
	sentHeights          [verifierCount][]uint64
	senders              [verifierCount]*Sender
	messageCounts        [peer.RoleCount]int
}

func getDelay(from, to peer.ID) time.Duration {
	if from.Index%siteCount == to.Index%siteCount {
		return time.Millisecond
	}
	return wideAreaDelay
}

func makeRoutes(verifier int) (routes []protocol.ExecutorRoute) {
	for _, executor := range rand.New(rand.NewPCG(uint64(verifier), 0)).Perm(executorCount) {
		roundTrip := 2 * getDelay(peer.ID{Index: verifier}, peer.ID{Index: executor})
		routes = append(routes, protocol.ExecutorRoute{Executor: executor, RoundTripMs: uint16(roundTrip.Milliseconds())})
	}
	slices.SortStableFunc(routes, func(a, b protocol.ExecutorRoute) int { return int(a.RoundTripMs) - int(b.RoundTripMs) })
	return routes
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{T: t, World: simulation.NewWorld(1, simulation.Options{Network: simulation.Network{Delay: time.Nanosecond}})}
	committee := makeCommittee(executorCount, verifierCount)
	f.SetLinkDelay(getDelay)
	f.AddObserver(func(from, _ peer.ID, _ node.Message) { f.messageCounts[from.Role]++ })
	for _, id := range committee.ListIDs(peer.Executor) {
		f.executors = append(f.executors, f.AddNode(id, func(env node.Env) error {
			StartReceiver(env, committee, func(verifier peer.ID, report *protocol.VerifierReport) {
				f.recordReport(&f.observations[id.Index][verifier.Index], report)
			})
			return nil
		}))
	}
	for _, id := range committee.ListIDs(peer.Verifier) {
		f.verifiers = append(f.verifiers, f.AddNode(id, func(env node.Env) error {
			f.senders[id.Index] = StartSender(env, committee, func() {})
			env.After(reportGap*time.Duration(id.Index)/verifierCount, func() {
				node.Repeat(env, reportGap, func() { f.sendApproval(id.Index, uint64(env.Now().UnixNano())) })
			})
			return nil
		}))
	}
	f.RunFor(time.Second)
	f.resetObservations()
	return f
}

func makeCommittee(executorCount, verifierCount int) *protocol.Committee {
	committee := &protocol.Committee{}
	committee.Executors, committee.Verifiers = make([]protocol.Member, executorCount), make([]protocol.Member, verifierCount)
	committee.Parameters.BlockIntervalMs = 50
	return committee
}

func (f *fixture) sendApproval(verifier int, height uint64) {
	f.sentHeights[verifier] = append(f.sentHeights[verifier], height)
	f.senders[verifier].Broadcast(
		&protocol.VerifierReport{Routes: makeRoutes(verifier), IsFrequent: true, Approval: &protocol.Approval{Height: height}})
}

func (f *fixture) recordReport(o *observation, report *protocol.VerifierReport) {
	if o.delays == nil {
		o.delays, o.reportedAt = map[uint64]time.Duration{}, f.Now()
	}
	o.maxSilence, o.reportedAt = max(o.maxSilence, f.Now().Sub(o.reportedAt)), f.Now()
	if approval := report.Approval; approval != nil {
		_, isDuplicate := o.delays[approval.Height]
		if isDuplicate || approval.ChunkIndex != 0 {
			f.Fatalf("approval %+v is forged, or was delivered twice", approval)
		}
		o.delays[approval.Height] = f.Now().Sub(time.Unix(0, int64(approval.Height)))
	}
}

func (f *fixture) resetObservations() {
	f.sentHeights, f.messageCounts = [verifierCount][]uint64{}, [peer.RoleCount]int{}
	for executor := range f.observations {
		for verifier := range f.observations[executor] {
			f.observations[executor][verifier].maxSilence = 0
		}
	}
}

// measureDelivery runs for duration, and requires that each executor but those in excluded got every approval of that
// time. It returns the longest delay beyond a direct message's, and the longest time without a report.
func (f *fixture) measureDelivery(duration time.Duration, excluded ...int) (maxExtraDelay, maxSilence time.Duration) {
	f.Helper()
	f.RunFor(duration)
	sentHeights := f.sentHeights
	f.RunFor(time.Second)
	require.NoError(f, f.Err())
	for executor := range executorCount {
		for verifier := 0; verifier < verifierCount && !slices.Contains(excluded, executor); verifier++ {
			o := &f.observations[executor][verifier]
			maxSilence = max(maxSilence, o.maxSilence)
			for _, height := range sentHeights[verifier] {
				delay, isDelivered := o.delays[height]
				if !isDelivered {
					f.Fatalf("executor=%d lacks approval %d of verifier=%d", executor, height, verifier)
				}
				maxExtraDelay = max(maxExtraDelay, delay-getDelay(peer.ID{Index: executor}, peer.ID{Index: verifier}))
			}
		}
	}
	return maxExtraDelay, maxSilence
}

// editBundles passes each bundle of forwarders through edit, and sends it after delay.
func (f *fixture) editBundles(delay time.Duration, edit func(*bundle), forwarders ...int) {
	var resent *bundle
	f.SetFilter(func(from, to peer.ID, message node.Message) bool {
		sent, isBundle := message.(*bundle)
		if !isBundle || sent == resent || !slices.Contains(forwarders, from.Index) {
			return true
		}
		edited := &bundle{reports: slices.Clone(sent.reports)}
		edit(edited)
		f.After(delay, func() {
			resent = edited
			f.executors[from.Index].Env().Send(edited, to)
		})
		return false
	})
}

func TestEveryExecutorGetsEachApprovalFromTwoMessagesOfItsVerifier(t *testing.T) {
	f := newFixture(t)
	extraDelay, silence := f.measureDelivery(2 * time.Second)
	require.LessOrEqual(t, extraDelay, maxForwardingDelay)
	require.Less(t, silence, silenceLimit)
	reportCount := verifierCount * len(f.sentHeights[0])
	require.InDelta(t, 2.16, float64(f.messageCounts[peer.Verifier])/float64(reportCount), 0.03)
	require.LessOrEqual(t, f.messageCounts[peer.Executor], executorCount*(executorCount-1)*int(3*time.Second/minBundleGap+1))
}

func TestOneFailedForwarderInEachSiteDelaysNothing(t *testing.T) {
	f := newFixture(t)
	for _, executor := range f.executors[:siteCount] {
		executor.Crash()
	}
	extraDelay, _ := f.measureDelivery(time.Second, 0, 1, 2)
	require.LessOrEqual(t, extraDelay, maxForwardingDelay)
}

func TestFailedSiteOfExecutorsMakesNoVerifierSilent(t *testing.T) {
	f := newFixture(t)
	failed := []int{1, 4, 7}
	for _, executor := range failed {
		f.executors[executor].Crash()
	}
	extraDelay, silence := f.measureDelivery(time.Second, failed...)
	require.Less(t, extraDelay, silenceLimit+2*wideAreaDelay)
	require.Less(t, silence, silenceLimit)
	f.resetObservations()
	extraDelay, _ = f.measureDelivery(longIntervals*200*time.Millisecond, failed...)
	require.LessOrEqual(t, extraDelay, maxForwardingDelay, "a subscription has lapsed")
}

func TestFaultyForwardersCostOneDelay(t *testing.T) {
	faulty := []int{1, 4, 7}
	for name, fault := range map[string]struct {
		delay time.Duration
		edit  func(*bundle)
	}{
		"withholding": {edit: func(b *bundle) { b.reports = nil }},
		"delaying":    {delay: 150 * time.Millisecond, edit: func(*bundle) {}},
		"skipping": {edit: func(b *bundle) {
			b.reports = slices.DeleteFunc(b.reports, func(r forwardedReport) bool { return r.getSequence()%4 == 0 })
		}},
		"forging": {edit: func(b *bundle) {
			for index, genuine := range b.reports {
				forged := &protocol.VerifierReport{Approval: &protocol.Approval{ChunkIndex: 1}}
				b.reports[index].data = encodeReport(genuine.getSequence(), forged)
			}
			b.reports = append(b.reports, forwardedReport{verifier: verifierCount},
				forwardedReport{taggedReport: taggedReport{tags: make([]mac.Tag, executorCount)}})
		}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.editBundles(fault.delay, fault.edit, faulty...)
			extraDelay, _ := f.measureDelivery(time.Second, faulty...)
			require.Less(t, extraDelay, 2*silenceLimit+2*wideAreaDelay)
			f.resetObservations()
			extraDelay, silence := f.measureDelivery(time.Second, faulty...)
			require.LessOrEqual(t, extraDelay, maxForwardingDelay)
			require.Less(t, silence, silenceLimit)
		})
	}
}

// The forwarders release the reports before a subscriber can find them missing. Meanwhile they may send empty bundles.
func TestForwardersThatHoldReportsRepeatedlyAreBypassed(t *testing.T) {
	const period, holdTime = 700 * time.Millisecond, 140 * time.Millisecond
	faulty := []int{1, 4, 7}
	for name, isQuiet := range map[string]bool{"quiet": true, "active": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			startedAt := f.Now()
			var resent *bundle
			f.SetFilter(func(from, to peer.ID, message node.Message) bool {
				sent, isBundle := message.(*bundle)
				remaining := holdTime - f.Now().Sub(startedAt)%period
				if !isBundle || sent == resent || !slices.Contains(faulty, from.Index) || remaining <= 0 {
					return true
				}
				sendAfter := func(delay time.Duration, replacement *bundle) {
					f.After(delay, func() {
						resent = replacement
						f.executors[from.Index].Env().Send(replacement, to)
					})
				}
				if sendAfter(remaining, &bundle{reports: slices.Clone(sent.reports)}); !isQuiet {
					sendAfter(0, &bundle{})
				}
				return false
			})
			f.RunFor(4*period - holdTime)
			f.resetObservations()
			extraDelay, silence := f.measureDelivery(2*period, faulty...)
			require.LessOrEqual(t, extraDelay, maxForwardingDelay)
			require.Less(t, silence, silenceLimit)
		})
	}
}

// An executor requests each approval that it lacks. The reply is not numbered and not frequent.
func TestRepliesDoNotHideMissingReports(t *testing.T) {
	faulty := []int{1, 4, 7}
	for name, injectFault := range map[string]func(*fixture){
		"crashed": func(f *fixture) {
			for _, executor := range faulty {
				f.executors[executor].Crash()
			}
		},
		"withholding": func(f *fixture) { f.editBundles(0, func(b *bundle) { b.reports = nil }, faulty...) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			env := f.verifiers[1].Env()
			node.Repeat(env, reportGap/2, func() { env.Send(&protocol.VerifierReport{Routes: makeRoutes(1)}, f.executors[0].ID()) })
			f.RunFor(2 * reportGap)
			injectFault(f)
			extraDelay, _ := f.measureDelivery(time.Second, faulty...)
			require.Less(t, extraDelay, 2*silenceLimit+2*wideAreaDelay)
		})
	}
}

func TestSubscriptionsEndAfterTheFault(t *testing.T) {
	f := newFixture(t)
	f.editBundles(0, func(b *bundle) { b.reports = nil }, 1, 4, 7)
	f.RunFor(time.Second)
	f.SetFilter(nil)
	f.RunFor(longIntervals * 200 * time.Millisecond)
	f.resetObservations()
	f.RunFor(3 * time.Second)
	require.Less(t, f.messageCounts[peer.Verifier], 22*verifierCount*len(f.sentHeights[0])/10)
}

func TestSilenceOfAFailedVerifierIsNotHidden(t *testing.T) {
	f := newFixture(t)
	f.verifiers[0].Crash()
	crashedAt, subscriptionCount := f.Now(), 0
	f.AddObserver(func(_, _ peer.ID, message node.Message) {
		if _, isSubscription := message.(*subscription); isSubscription {
			subscriptionCount++
		}
	})
	f.RunFor(2 * time.Second)
	for executor := range executorCount {
		require.Less(t, f.observations[executor][0].reportedAt.Sub(crashedAt), wideAreaDelay+maxForwardingDelay)
	}
	require.Equal(t, executorCount, subscriptionCount)
}

func TestRestartedNodesExchangeReportsAgain(t *testing.T) {
	f := newFixture(t)
	f.verifiers[0].Restart()
	f.executors[0].Restart()
	f.observations[0] = [verifierCount]observation{}
	f.RunFor(700 * time.Millisecond)
	f.resetObservations()
	extraDelay, _ := f.measureDelivery(time.Second)
	require.LessOrEqual(t, extraDelay, maxForwardingDelay)
}

func TestReportsBeyondTheShareOfAVerifierAreNotForwarded(t *testing.T) {
	f := newFixture(t)
	forwardedCount := 0
	f.AddObserver(func(_, to peer.ID, message node.Message) {
		if sent, isBundle := message.(*bundle); isBundle && to.Index == 1 {
			forwardedCount += len(slices.DeleteFunc(slices.Clone(sent.reports), func(r forwardedReport) bool { return r.verifier != 0 }))
		}
	})
	for index := range uint64(100) {
		f.sendApproval(0, uint64(f.Now().UnixNano())-1-index)
	}
	f.measureDelivery(0)

	forwardedCount = 0
	for sequence := range uint64(1000) {
		flooding := taggedReport{data: encodeReport(1000+sequence, &protocol.VerifierReport{}), tags: make([]mac.Tag, executorCount)}
		f.senders[0].sendDirectly(flooding, 2)
	}
	f.RunFor(100 * time.Millisecond)
	require.InDelta(t, 2*maxForwardedReports, forwardedCount, 2*forwarderCount)
}

func TestOnlyLargeNetworksForward(t *testing.T) {
	require.True(t, savesMessages(makeCommittee(10, 546)))
	require.False(t, savesMessages(makeCommittee(4, 13)))
	require.False(t, savesMessages(makeCommittee(2, 546)))
	require.False(t, savesMessages(makeCommittee(1, 546)))
}

func TestSequenceSetMatchesAMap(t *testing.T) {
	random, expected := rand.New(rand.NewPCG(1, 1)), map[uint64]bool{}
	var actual sequenceSet
	var highest uint64
	for step := range uint64(2000) {
		sequence := step + random.Uint64N(2*windowLength)
		actual.add(sequence)
		expected[sequence], highest = true, max(highest, sequence)
		for other := step; other <= highest+windowLength; other++ {
			if isPresent := expected[other] || other+windowLength <= highest; actual.has(other) != isPresent {
				t.Fatalf("step=%d: has(%d) is %t", step, other, !isPresent)
			}
		}
		require.False(t, actual.has(actual.firstMissing))
	}
}
