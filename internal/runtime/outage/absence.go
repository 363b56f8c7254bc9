package outage

import (
	"context"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxProbeCount is the number of members that a consensus node probes in turn in one check. It also
// repeats that many probes that have failed.
const maxProbeCount = 16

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

// rotatingProber finds the members that are down or hung, and the collectors, executors and verifiers that do not serve.
// Heartbeats show sooner whether any other consensus node votes.
type rotatingProber struct {
	epoch uint64
	// nextOffset is that of the next member to probe, among those of all roles.
	nextOffset int
	// failed holds the members whose last probe failed, in the order of those probes.
	failed []peer.ID
}

// probeMembers probes the next members, and returns all whose last probe has failed.
func (r *rotatingProber) probeMembers(ctx context.Context, p prober) (absent Absences) {
	if r.epoch != p.committee.Epoch {
		r.epoch, r.failed = p.committee.Epoch, nil
	}
	var members []peer.ID
	for role := range peer.Gateway {
		members = append(members, p.committee.ListIDs(role)...)
	}
	targets := slices.Clone(r.failed[:min(len(r.failed), maxProbeCount)])
	for range min(len(members), maxProbeCount) {
		r.nextOffset = (r.nextOffset + 1) % len(members)
		if !slices.Contains(targets, members[r.nextOffset]) {
			targets = append(targets, members[r.nextOffset])
		}
	}
	r.failed = slices.DeleteFunc(r.failed, func(id peer.ID) bool { return slices.Contains(targets, id) })
	for offset, status := range fetchAll(ctx, targets, p.fetchServingStatus) {
		if status == nil || !status.IsServing && targets[offset].Role != peer.Consensus {
			r.failed = append(r.failed, targets[offset])
		}
	}
	for _, id := range r.failed {
		absent[id.Role].Set(id.Index)
	}
	return absent
}

// pollAbsences returns the members that more than f consensus nodes name, or nil if at most f know the absences.
func (p prober) pollAbsences(ctx context.Context) *Absences {
	reports, _ := p.fetchReports(ctx, p.committee.ListIDs(peer.Consensus))
	var claims []*Absences
	for _, answer := range reports {
		if answer.Absent != nil {
			claims = append(claims, answer.Absent)
		}
	}
	if len(claims) <= p.committee.GetFaultBound(peer.Consensus) {
		return nil
	}
	return computeAgreedAbsences(p.committee, claims)
}

// computeAgreedAbsences returns the members that more than f of claims name. Each claim is that of one consensus node.
func computeAgreedAbsences(committee *protocol.Committee, claims []*Absences) *Absences {
	var agreed Absences
	for role := range peer.Gateway {
		counts := map[peer.ID]int{}
		for _, claim := range claims {
			for _, id := range claim.listIDs(committee, role) {
				if counts[id]++; counts[id] > committee.GetFaultBound(peer.Consensus) {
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
