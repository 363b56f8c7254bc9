package outage

import (
	"context"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/wire/bitmap"
)

// A height is stalled after minStallTimeout or stallBlockCount block intervals, whichever is longer.
const (
	minStallTimeout = 5 * time.Second
	stallBlockCount = 10
)

var causesByAwaitedRole = map[peer.Role]stallCause{peer.Executor: causeExecution, peer.Verifier: causeVerification}

// Progress is the state of a consensus node's chain.
type Progress struct {
	Epoch        uint64
	Tip          protocol.BlockHeader
	SealedHeight uint64
	// AwaitedRole is the role whose signatures the lowest unsealed height lacks.
	AwaitedRole peer.Role
	// Absent holds the consensus nodes that do not vote, the executors that do not follow the chain, and the convicted
	// nodes.
	Absent Absences
	Health health.Level
	// OutsideSeals holds the seals for which the node waits.
	OutsideSeals []protocol.OutsideSeal
}

// counterTracker records when a counter last changed.
type counterTracker struct {
	value     uint64
	changedAt time.Time
}

// observeValue returns for how long the counter has had value.
func (t *counterTracker) observeValue(value uint64) time.Duration {
	if value != t.value || t.changedAt.IsZero() {
		t.value, t.changedAt = value, time.Now()
		return 0
	}
	return time.Since(t.changedAt)
}

// chainDetector makes the findings of a consensus node.
type chainDetector struct {
	orderedHeight, sealedHeight, orderedTransactions counterTracker
	// clusterIndex is that of the last cluster that had a quorum.
	clusterIndex int
}

func (d *chainDetector) findStalls(ctx context.Context, p prober, progress *Progress) (findings []finding) {
	tip := &progress.Tip
	timeout := max(minStallTimeout, stallBlockCount*time.Duration(p.committee.Parameters.BlockIntervalMs)*time.Millisecond)
	isOrderingStalled := d.orderedHeight.observeValue(tip.Height) >= timeout
	// The chain shows the seals of the other nodes while this one still fetches its own.
	sealedHeight := max(progress.SealedHeight, tip.ChainState.SealedHeight)
	isSealingStalled := d.sealedHeight.observeValue(sealedHeight) >= timeout && sealedHeight < tip.Height
	if isOrderingStalled || isSealingStalled {
		faultBound := p.committee.GetFaultBound(peer.Consensus)
		missing := p.listMissing(ctx, peer.Consensus, nil)
		if len(missing) <= faultBound && progress.Health > health.Abstaining {
			// The nodes that are down do not explain the stall. One that abstains, or whose clock is slow, answers a
			// probe. While this node waits in a rejoin, the others probably wait for the same nodes.
			missing = slices.Collect(progress.Absent[peer.Consensus].Union(bitmap.New(missing...)).All())
		}
		lacksQuorum := len(missing) > faultBound
		switch role := progress.AwaitedRole; {
		case isOrderingStalled && (lacksQuorum || !isSealingStalled):
			// While a quorum answers, unsealed heights explain why ordering has stopped.
			findings = append(findings, finding{causeOrdering, missing})
		case lacksQuorum || role == peer.Consensus || progress.Health <= health.Abstaining:
			// A node that abstains or lacks seals tracks no result of the stalled height, so its AwaitedRole is arbitrary.
			findings = append(findings, finding{causeSealing, missing})
		default:
			findings = append(findings,
				finding{causesByAwaitedRole[role], p.listMissing(ctx, role, tip.ChainState.GetConvicted(role))})
		}
	}
	// Empty blocks do not distinguish an idle network from one that cannot certify batches.
	if d.orderedTransactions.observeValue(tip.OrderedTransactions) > 0 {
		findings = append(findings, d.findCollectionStalls(ctx, p, &tip.ChainState)...)
	}
	return findings
}

func (d *chainDetector) findCollectionStalls(ctx context.Context, p prober, chainState *protocol.ChainState) (findings []finding) {
	if missing, hasQuorum := d.searchClusters(ctx, p); !hasQuorum {
		findings = append(findings, finding{causeCollectors, missing})
	}
	missing := p.listMissing(ctx, peer.Executor, chainState.ConvictedExecutors)
	if len(p.committee.Executors)-len(missing) < p.committee.Batches().GetHolderQuorum(chainState) {
		findings = append(findings, finding{causeHolders, missing})
	}
	return findings
}

// searchClusters probes one cluster, and all collectors only if that one has no quorum.
func (d *chainDetector) searchClusters(ctx context.Context, p prober) (missing []int, hasQuorum bool) {
	clusters := p.committee.Clusters
	isAvailable := func(cluster []int) bool {
		present := slices.DeleteFunc(slices.Clone(cluster), func(index int) bool { return slices.Contains(missing, index) })
		return len(present) >= protocol.GetClusterQuorum(cluster)
	}
	cluster := clusters[d.clusterIndex%len(clusters)]
	ids := make([]peer.ID, len(cluster))
	for offset, index := range cluster {
		ids[offset] = peer.ID{Role: peer.Collector, Index: index}
	}
	if _, missing = p.fetchReports(ctx, ids); isAvailable(cluster) {
		return nil, true
	}
	_, missing = p.fetchReports(ctx, p.committee.ListIDs(peer.Collector))
	for range clusters {
		if d.clusterIndex++; isAvailable(clusters[d.clusterIndex%len(clusters)]) {
			return nil, true
		}
	}
	return missing, false
}

// listMissing returns the members of role that have no report, and those in excluded.
func (p prober) listMissing(ctx context.Context, role peer.Role, excluded bitmap.Bitmap) []int {
	_, missing := p.fetchReports(ctx, p.committee.ListIDs(role))
	missing = slices.AppendSeq(missing, excluded.All())
	slices.Sort(missing)
	return slices.Compact(missing)
}
