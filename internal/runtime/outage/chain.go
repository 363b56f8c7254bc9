package outage

import (
	"context"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// A height is stalled after minStallTimeout or stallBlockCount block intervals, whichever is longer.
const (
	minStallTimeout = 5 * time.Second
	stallBlockCount = 10
)

var causesByAwaitedRole = map[peer.Role]stallCause{peer.Executor: causeExecution, peer.Verifier: causeVerification, peer.Consensus: causeSealing}

// Progress is the state of a consensus node's chain.
type Progress struct {
	Tip          protocol.BlockHeader
	SealedHeight uint64
	// AwaitedRole is the role whose signatures the lowest unsealed height lacks.
	AwaitedRole peer.Role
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
	isSealingStalled := d.sealedHeight.observeValue(progress.SealedHeight) >= timeout && progress.SealedHeight < tip.Height
	if isOrderingStalled {
		// While a quorum answers, unsealed heights explain why ordering has stopped.
		if missing := p.listMissing(ctx, peer.Consensus, &tip.ChainState); !isSealingStalled || len(missing) > p.committee.GetFaultBound(peer.Consensus) {
			findings = append(findings, finding{causeOrdering, missing})
		}
	}
	if isSealingStalled && len(findings) == 0 {
		findings = append(findings, finding{causesByAwaitedRole[progress.AwaitedRole], p.listMissing(ctx, progress.AwaitedRole, &tip.ChainState)})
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
	if missing := p.listMissing(ctx, peer.Executor, chainState); len(p.committee.Executors)-len(missing) < p.committee.GetHolderQuorum(chainState) {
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

// listMissing returns the members of role that have no report, or that chainState convicts.
func (p prober) listMissing(ctx context.Context, role peer.Role, chainState *protocol.ChainState) []int {
	_, missing := p.fetchReports(ctx, p.committee.ListIDs(role))
	missing = slices.AppendSeq(missing, chainState.GetConvicted(role).All())
	slices.Sort(missing)
	return slices.Compact(missing)
}
