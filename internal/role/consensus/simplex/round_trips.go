package simplex

import (
	"slices"
	"time"
)

// roundTrips summarizes the round trips from this node to all connected ones, itself included. They affect only
// speed (I2). A faulty peer can lengthen its own, so none counts as more than twice quorum.
type roundTrips struct {
	// quorum is that of the farthest node of the nearest quorum.
	quorum        time.Duration
	mean, longest time.Duration
}

func (n *localNode) measureRoundTrips() roundTrips {
	samples := []time.Duration{0}
	for _, id := range n.others {
		link := n.env.GetLink(id)
		if link.Up {
			samples = append(samples, link.RoundTrip)
		}
	}
	slices.Sort(samples)
	summary := roundTrips{quorum: samples[min(n.Committee.GetQuorum(), len(samples))-1]}
	var total time.Duration
	for _, sample := range samples {
		summary.longest = min(sample, 2*summary.quorum)
		total += summary.longest
	}
	summary.mean = total / time.Duration(len(samples))
	return summary
}
