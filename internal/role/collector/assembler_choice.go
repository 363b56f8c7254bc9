package collector

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// minAssemblerGain is the difference in round trips below which a consensus node gains too little to pay for the
	// copies of the votes.
	minAssemblerGain = 10 * time.Millisecond
	// reportInterval is the time between two RoundTripRequests, and an assembler's first ejection. Each measurement
	// costs a ping, so a known round trip is measured again only after surveyInterval, which is also the longest
	// ejection.
	reportInterval = 500 * time.Millisecond
	surveyInterval = 16 * time.Second
)

// assemblerChoice selects an author's assemblers by measured round trips. It uses no site label.
type assemblerChoice struct {
	env node.Env
	// members holds the indexes of the other members of the cluster, and votes times their votes.
	members []int
	votes   *selector.Selector[int]
	// roundTripsMs holds the collector's own round trip to each consensus node, and reports those of members.
	roundTripsMs            []uint16
	reports                 map[int][]uint16
	requestedAt, surveyedAt time.Time
	// uncoveredCount consensus nodes may depend on the author alone. A quorum then still has f/3 nodes to spare.
	uncoveredCount int
}

func newAssemblerChoice(env node.Env, committee *protocol.Committee) *assemblerChoice {
	self := env.Self().Index
	a := &assemblerChoice{
		env: env, uncoveredCount: committee.GetFaultBound(peer.Consensus) * 2 / 3,
		members: slices.DeleteFunc(slices.Clone(committee.GetCluster(self)), func(index int) bool {
			return index == self
		}),
		votes: selector.New(selector.Config[int]{
			MinEjection: reportInterval, MaxEjection: surveyInterval,
			EstimateLatency: func(index int) time.Duration {
				return env.GetLink(peer.ID{Role: peer.Collector, Index: index}).RoundTrip
			},
		}),
		roundTripsMs: slices.Repeat([]uint16{protocol.UnknownRoundTripMs}, len(committee.Consensus)),
		reports:      map[int][]uint16{},
	}
	node.Handle(env, a.handleReport, peer.Collector)
	return a
}

// measureRoundTrips returns the least round trip to each consensus node so far, which load does not raise.
func (a *assemblerChoice) measureRoundTrips() []uint16 {
	isSurveyDue := a.env.Now().Sub(a.surveyedAt).Abs() >= surveyInterval
	if isSurveyDue {
		a.surveyedAt = a.env.Now()
	}
	for index, previous := range a.roundTripsMs {
		if previous != protocol.UnknownRoundTripMs && !isSurveyDue {
			continue
		}
		link := a.env.GetLink(peer.ID{Role: peer.Consensus, Index: index})
		if link.Up {
			a.roundTripsMs[index] = uint16(min(link.RoundTrip.Milliseconds(), int64(previous)))
		}
	}
	return a.roundTripsMs
}

// listDistantMembers returns the connected members that could be nearer to a consensus node than the author is.
func (a *assemblerChoice) listDistantMembers() []int {
	return slices.DeleteFunc(slices.Clone(a.members), func(index int) bool {
		link := a.env.GetLink(peer.ID{Role: peer.Collector, Index: index})
		return !link.Up || link.RoundTrip < minAssemblerGain
	})
}

// requestReports keeps the reports current while gateways use the collector.
func (a *assemblerChoice) requestReports() {
	if a.env.Now().Sub(a.requestedAt).Abs() < reportInterval {
		return
	}
	a.requestedAt = a.env.Now()
	for _, index := range a.listDistantMembers() {
		a.measureRoundTrips()
		a.env.Send(&protocol.RoundTripRequest{}, peer.ID{Role: peer.Collector, Index: index})
	}
}

func (a *assemblerChoice) handleReport(sender peer.ID, report *protocol.RoundTripReport) {
	if slices.Contains(a.members, sender.Index) && len(report.RoundTripsMs) == len(a.roundTripsMs) {
		a.reports[sender.Index] = report.RoundTripsMs
	}
}

// selectAssemblers gives each consensus node the member that is nearest to it, and among about equal ones that with
// the promptest votes. It also returns the nodes that have an assembler. Some of the others go to the first assembler as
// well, so that a quorum need not wait through a pause of the author.
func (a *assemblerChoice) selectAssemblers() (assemblers []protocol.Assembler, delegated bitmap.Bitmap) {
	members := a.listDistantMembers()
	a.votes.Rank(a.env.Now(), members)
	members = members[:min(len(members), protocol.MaxAssemblers)]
	recipients := make([]bitmap.Bitmap, len(members))
	var own []int
	for nodeIndex := range a.roundTripsMs {
		position := a.findNearestMember(members, nodeIndex)
		if position < 0 {
			own = append(own, nodeIndex)
		} else {
			recipients[position].Set(nodeIndex)
			delegated.Set(nodeIndex)
		}
	}
	for position, index := range members {
		if len(recipients[position]) > 0 {
			assemblers = append(assemblers, protocol.Assembler{Index: index, Recipients: recipients[position]})
		}
	}
	if len(assemblers) > 0 {
		for _, nodeIndex := range own[:max(len(own)-a.uncoveredCount, 0)] {
			assemblers[0].Recipients.Set(nodeIndex)
		}
	}
	return assemblers, delegated
}

// findNearestMember returns a position in members, or -1 for the author. A later member must gain minAssemblerGain.
func (a *assemblerChoice) findNearestMember(members []int, nodeIndex int) (nearest int) {
	nearest, leastMs := -1, int64(a.roundTripsMs[nodeIndex])
	for position, index := range members {
		report := a.reports[index]
		if report != nil && int64(report[nodeIndex])+minAssemblerGain.Milliseconds() <= leastMs {
			nearest, leastMs = position, int64(report[nodeIndex])
		}
	}
	return nearest
}

// recordOffer counts a request to each member, so that one which stops voting falls in rank with the next batch.
func (a *assemblerChoice) recordOffer() {
	for _, index := range a.members {
		a.votes.StartRequest(index)
	}
}

// recordVote notes that the member with index voted delay after an offer. Its earlier offers no longer count.
func (a *assemblerChoice) recordVote(index int, delay time.Duration) {
	a.votes.RecordLatency(a.env.Now(), index, delay)
	for a.votes.CountOutstanding(index) > 0 {
		a.votes.FinishRequest(index)
	}
}

// ejectMembers ranks assemblers last, which have not confirmed their notices.
func (a *assemblerChoice) ejectMembers(assemblers []protocol.Assembler) {
	for _, assembler := range assemblers {
		a.votes.Eject(a.env.Now(), assembler.Index)
	}
}
