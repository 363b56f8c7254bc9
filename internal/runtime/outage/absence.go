package outage

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxProbeCount is the number of collectors and verifiers that a consensus node probes in turn in one check. It
	// also repeats that many probes that have failed.
	maxProbeCount = 16
	// absenceSampleCount is the number of consensus nodes that a member asks for its Absences.
	absenceSampleCount = 3
)

// Absences holds, by role, the members that do not do their work, whether or not that stalls a stage.
type Absences [peer.Gateway]bitmap.Bitmap

// listIDs returns the absent members of role. It omits the indexes that committee lacks.
func (a *Absences) listIDs(committee *protocol.Committee, role peer.Role) (ids []peer.ID) {
	if a == nil {
		return nil
	}
	for index := range a[role].All() {
		if index < len(committee.GetMembers(role)) {
			ids = append(ids, peer.ID{Role: role, Index: index})
		}
	}
	return ids
}

// rotatingProber finds the absent collectors and verifiers, whose work a consensus node does not see continuously.
type rotatingProber struct {
	epoch uint64
	// nextOffset is that of the next member to probe, among those of both roles.
	nextOffset int
	// unreachable holds the members whose last probe failed, in the order of those probes.
	unreachable []peer.ID
}

// probeMembers probes the next members, and returns all whose last probe has failed.
func (r *rotatingProber) probeMembers(ctx context.Context, p prober) (absent Absences) {
	if r.epoch != p.committee.Epoch {
		r.epoch, r.unreachable = p.committee.Epoch, nil
	}
	members := slices.Concat(p.committee.ListIDs(peer.Collector), p.committee.ListIDs(peer.Verifier))
	targets := slices.Clone(r.unreachable[:min(len(r.unreachable), maxProbeCount)])
	for range min(len(members), maxProbeCount) {
		r.nextOffset = (r.nextOffset + 1) % len(members)
		if !slices.Contains(targets, members[r.nextOffset]) {
			targets = append(targets, members[r.nextOffset])
		}
	}
	r.unreachable = slices.DeleteFunc(r.unreachable, func(id peer.ID) bool { return slices.Contains(targets, id) })
	for offset, answer := range p.fetchAnswers(ctx, targets) {
		if answer == nil {
			r.unreachable = append(r.unreachable, targets[offset])
		}
	}
	for _, id := range r.unreachable {
		absent[id.Role].Set(id.Index)
	}
	return absent
}

// pollAbsences asks sampleCount random consensus nodes, and returns the members that most of their answers name.
// It returns nil if none has an answer.
func (p prober) pollAbsences(ctx context.Context, sampleCount int) *Absences {
	ids := p.committee.ListIDs(peer.Consensus)
	rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	reports, _ := p.fetchReports(ctx, ids[:min(len(ids), sampleCount)])
	reports = slices.DeleteFunc(reports, func(answer *report) bool { return answer.Absent == nil })
	if len(reports) == 0 {
		return nil
	}
	var agreed Absences
	for role := range peer.Gateway {
		counts := map[peer.ID]int{}
		for _, answer := range reports {
			for _, id := range answer.Absent.listIDs(p.committee, role) {
				counts[id]++
				if 2*counts[id] > len(reports) {
					agreed[role].Set(id.Index)
				}
			}
		}
	}
	return &agreed
}

// isEmpty reports whether a is nil or names no member.
func (a *Absences) isEmpty() bool {
	return a == nil || !slices.ContainsFunc(a[:], func(members bitmap.Bitmap) bool { return members.Count() > 0 })
}
