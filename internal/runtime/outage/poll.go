package outage

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxSampleCount is the number of consensus nodes that fetchSample tries.
const maxSampleCount = 3

// fetchSample returns the report of a random consensus node that has no finding, or nil. A faulty one can thus delay
// a report, but only until the next sample.
func (p prober) fetchSample(ctx context.Context) *report {
	indexes := rand.Perm(len(p.committee.Consensus))
	for _, index := range indexes[:min(len(indexes), maxSampleCount)] {
		answer := p.fetchReport(ctx, peer.ID{Role: peer.Consensus, Index: index})
		if answer != nil && len(answer.Findings) == 0 {
			return answer
		}
	}
	return nil
}

// pollConsensus returns what more than f consensus nodes report, or that too few of them answer. With any finding it also
// returns the seals for which they wait, in any epoch, because restored nodes may be in an earlier one.
func (p prober) pollConsensus(ctx context.Context) (findings []finding, seals []protocol.OutsideSeal) {
	ids := p.committee.ListIDs(peer.Consensus)
	answers := fetchAll(ctx, ids, p.queryReport)
	if findings = p.mergeFindings(p.splitReports(ids, answers)); len(findings) > 0 {
		seals = mergeOutsideSeals(slices.DeleteFunc(answers, func(answer *report) bool { return answer == nil }))
	}
	return findings, seals
}

// mergeOutsideSeals returns the seals that the most reports name. One waiting node can stop a network that lacks f others.
func mergeOutsideSeals(reports []*report) (seals []protocol.OutsideSeal) {
	reporterCounts := map[protocol.Hash]int{}
	for _, answer := range reports {
		isCounted := map[protocol.Hash]bool{}
		for _, seal := range answer.OutsideSeals[:min(len(answer.OutsideSeals), protocol.MaxOutsideSeals)] {
			if reporterCounts[seal.ResultID] == 0 {
				seals = append(seals, seal)
			}
			if !isCounted[seal.ResultID] {
				isCounted[seal.ResultID] = true
				reporterCounts[seal.ResultID]++
			}
		}
	}
	slices.SortStableFunc(seals, func(a, b protocol.OutsideSeal) int { return reporterCounts[b.ResultID] - reporterCounts[a.ResultID] })
	return seals[:min(len(seals), protocol.MaxOutsideSeals)]
}

func (p prober) mergeFindings(reports []*report, missing []int) (findings []finding) {
	faultBound := p.committee.GetFaultBound(peer.Consensus)
	if len(missing) > faultBound {
		return []finding{{causeOrdering, missing}}
	}
	for _, cause := range allCauses {
		reporterCount, missingCounts := countFindings(reports, cause, len(p.committee.GetMembers(cause.Role)))
		if reporterCount <= faultBound {
			continue
		}
		agreed := finding{stallCause: cause}
		for index, count := range missingCounts {
			if count > faultBound {
				agreed.Missing = append(agreed.Missing, index)
			}
		}
		findings = append(findings, agreed)
	}
	return findings
}

// countFindings returns how many reports have cause, and how many of those name each of its nodeCount nodes.
func countFindings(reports []*report, cause stallCause, nodeCount int) (reporterCount int, missingCounts []int) {
	missingCounts = make([]int, nodeCount)
	for _, answer := range reports {
		offset := slices.IndexFunc(answer.Findings, func(f finding) bool { return f.stallCause == cause })
		if offset < 0 {
			continue
		}
		reporterCount++
		previousIndex := -1
		for _, index := range answer.Findings[offset].Missing {
			if index > previousIndex && index < nodeCount {
				missingCounts[index]++
				previousIndex = index
			}
		}
	}
	return reporterCount, missingCounts
}
