package system

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// fault is one kind of temporary fault. inject starts it and returns the function that ends it.
type fault struct {
	name   string
	inject func(r *run) (end func())
}

var faults = []fault{
	{"lossy network", (*run).degradeNetwork},
	{"partition", (*run).partitionNetwork},
	{"one-way partition", (*run).partitionOneWay},
	{"dropped message types", (*run).dropMessageTypes},
	{"withheld batches", (*run).withholdBatches},
	{"lost seals", (*run).loseSeals},
	{"pause", (*run).pauseMembers},
	{"crash", func(r *run) func() { return crashMembers(r.drawTargets()) }},
	{"power loss", func(r *run) func() { return crashMembers(r.members) }},
	{"empty disk", (*run).eraseDisk},
	{"old disk", (*run).restoreOldDisk},
	{"lost store", (*run).loseStore},
	{"full disk", (*run).fillDisks},
	{"clock skew", (*run).skewClocks},
}

// scheduleFaults schedules overlapping faults that all end by start+duration. Each run draws from
// a few kinds only, so that repetitions and particular pairs are likely.
func (r *run) scheduleFaults(start, duration time.Duration) {
	kinds := r.random.Perm(len(faults))[:1+r.random.IntN(5)]
	for range 1 + r.random.IntN(2*int(duration/time.Second)) {
		f, offset := faults[pickOne(r.random, kinds...)], r.drawDuration(0, duration)
		length := min(r.drawDuration(0, pickOne(r.random, 100*time.Millisecond, time.Second, duration)), duration-offset)
		r.world.After(start+offset, func() {
			r.logger.Info("injecting fault", "fault", f.name, "duration", length)
			r.report.Counts[f.name]++
			r.world.After(length, f.inject(r))
		})
	}
}

// drawTargets returns a random part of one role or of all roles.
func (r *run) drawTargets() (targets []*member) {
	role := pickOne(r.random, peer.Collector, peer.Consensus, peer.Consensus, peer.Executor, peer.Verifier, peer.Gateway, peer.RoleCount)
	probability := pickOne(r.random, 0.25, 0.5, 1)
	var ids []peer.ID
	for _, m := range r.members {
		if (m.ID().Role == role || role == peer.RoleCount) && r.random.Float64() < probability {
			targets, ids = append(targets, m), append(ids, m.ID())
		}
	}
	r.logger.Info("fault targets", "nodes", ids)
	return targets
}

// applyToMembers calls begin for each of targets, and returns a function that does so with end.
func applyToMembers(targets []*member, begin, end func(*member)) func() {
	for _, m := range targets {
		begin(m)
	}
	return func() {
		for _, m := range targets {
			end(m)
		}
	}
}

func (m *member) restartIfStopped() {
	if !m.IsRunning() {
		m.Restart()
	}
}

func (r *run) restartStopped() {
	for _, m := range r.members {
		m.restartIfStopped()
	}
}

func crashMembers(targets []*member) func() {
	return applyToMembers(targets, (*member).Crash, (*member).restartIfStopped)
}

func (r *run) pauseMembers() func() {
	return applyToMembers(r.drawTargets(), (*member).Pause, (*member).Resume)
}

func (r *run) fillDisks() func() {
	return applyToMembers(r.drawTargets(), func(m *member) { m.SetDiskFull(true) }, func(m *member) {
		m.SetDiskFull(false)
		m.restartIfStopped()
	})
}

// skewClocks steps clocks by up to three times ClockSkewMs, and leaves a tenth of it afterwards.
func (r *run) skewClocks() func() {
	bound := time.Duration(r.committee.Parameters.ClockSkewMs) * time.Millisecond
	return applyToMembers(r.drawTargets(),
		func(m *member) { m.SetClockSkew(r.drawDuration(-3*bound, 3*bound)) },
		func(m *member) { m.SetClockSkew(r.drawDuration(-bound/10, bound/10)) })
}

// drawDiskTargets is drawTargets within the fault bounds of the roles whose disks are irreplaceable.
func (r *run) drawDiskTargets() []*member {
	return slices.DeleteFunc(r.drawTargets(), func(m *member) bool {
		role := m.ID().Role
		if role != peer.Consensus && role != peer.Executor || m.isFaulty {
			return false
		}
		if m.isFaulty = r.spareFaults[role] > 0; m.isFaulty {
			r.spareFaults[role]--
			r.logger.Info("faulty member", "node", m.ID().String())
		}
		return !m.isFaulty
	})
}

func (r *run) eraseDisk() func() {
	return applyToMembers(r.drawDiskTargets(), func(m *member) {
		// A joining node got its first epoch with its keys.
		for m.committee.Previous != nil && (m.identity.NodeKey == nil || m.committee.HasEverIncluded(m.identity.NodeKey.Public())) {
			m.committee = m.committee.Previous
		}
		m.RestoreDisk(nil)
	}, (*member).restartIfStopped)
}

// restoreOldDisk copies disks, and restarts their members from the copies when the fault ends.
func (r *run) restoreOldDisk() func() {
	copies := map[*member]simulation.Disk{}
	return applyToMembers(r.drawDiskTargets(), func(m *member) { copies[m] = m.SaveDisk() }, func(m *member) {
		m.hadOldDisk = true
		m.RestoreDisk(copies[m])
		m.Restart()
	})
}

// loseStore copies disks. When the fault ends, it deletes one store of each or restores that store's copy.
// Unlike the rollback of a whole disk, this is detected locally, so it permits no conflicting signature.
func (r *run) loseStore() func() {
	copies := map[*member]simulation.Disk{}
	return applyToMembers(r.drawDiskTargets(), func(m *member) { copies[m] = m.SaveDisk() }, func(m *member) {
		if names := copies[m].ListStores(); len(names) > 0 {
			m.RestoreStore(pickOne(r.random, names...), pickOne(r.random, copies[m], nil))
			m.Restart()
		}
	})
}

func (r *run) degradeNetwork() func() {
	r.world.SetNetwork(simulation.Network{
		Delay: r.network.Delay, Jitter: pickOne(r.random, r.network.Jitter, 100*time.Millisecond, 700*time.Millisecond),
		LossRate: pickOne(r.random, 0, 0.05, 0.3), DuplicationRate: pickOne(r.random, 0, 0.2), ReorderRate: pickOne(r.random, 0, 0.2),
	})
	return func() { r.world.SetNetwork(r.network) }
}

// drawSides splits the members in two. Twins can be on different sides.
func (r *run) drawSides() (inside, outside []*simulation.Node) {
	targets := slices.Concat(r.drawTargets(), r.drawTargets())
	for _, m := range r.members {
		if slices.Contains(targets, m) {
			inside = append(inside, m.Node)
		} else {
			outside = append(outside, m.Node)
		}
	}
	return inside, outside
}

func (r *run) partitionNetwork() func() {
	r.world.Partition(r.drawSides())
	return r.world.Heal
}

func (r *run) partitionOneWay() func() {
	senders, recipients := r.drawSides()
	if r.random.IntN(2) == 0 {
		senders, recipients = recipients, senders
	}
	r.world.PartitionOneWay(senders, recipients)
	return r.world.Heal
}

// messageFilter drops messages while their links stay up.
type messageFilter struct {
	isDropped func(to peer.ID, message node.Message) bool
}

func (r *run) addFilter(isDropped func(to peer.ID, message node.Message) bool) (remove func()) {
	filter := &messageFilter{isDropped}
	r.filters = append(r.filters, filter)
	return func() {
		r.filters = slices.DeleteFunc(r.filters, func(other *messageFilter) bool { return other == filter })
	}
}

func unwrapMessage(message node.Message) node.Message {
	if envelope, isEnvelope := message.(*epoch.Envelope); isEnvelope {
		return envelope.Message
	}
	return message
}

func (r *run) allowMessage(_, to peer.ID, message node.Message) bool {
	message = unwrapMessage(message)
	return !slices.ContainsFunc(r.filters, func(filter *messageFilter) bool { return filter.isDropped(to, message) })
}

func collectIDs(members []*member) map[peer.ID]bool {
	ids := map[peer.ID]bool{}
	for _, m := range members {
		ids[m.ID()] = true
	}
	return ids
}

// dropMessageTypes drops a quarter of the message types on their way to some members.
func (r *run) dropMessageTypes() func() {
	recipients := collectIDs(r.drawTargets())
	var isDropped [256]bool
	for messageType := range isDropped {
		isDropped[messageType] = r.random.IntN(4) == 0
	}
	return r.addFilter(func(to peer.ID, message node.Message) bool { return recipients[to] && isDropped[message.Spec().Type] })
}

// withholdBatches keeps batches from one executor and results from some consensus nodes, so that
// attestations of a missing batch race with seal votes.
func (r *run) withholdBatches() func() {
	excludedExecutor := pickOne(r.random, r.committee.ListIDs(peer.Executor)...)
	uninformedCount := 1 + r.random.IntN(len(r.committee.Consensus))
	return r.addFilter(func(to peer.ID, message node.Message) bool {
		switch message.(type) {
		case *protocol.BatchReply:
			return true
		case *protocol.BatchOffer:
			return to == excludedExecutor
		}
		_, isResult := message.(*protocol.SignedResult)
		return to.Index < uninformedCount && (isResult || message.Spec().Type == approvedNoticeType)
	})
}

// loseSeals keeps seal records from all executors and then restarts them, so that none has
// archived the heights that were sealed meanwhile.
func (r *run) loseSeals() func() {
	removeFilter := r.addFilter(func(to peer.ID, message node.Message) bool {
		_, isSeal := message.(*protocol.SealRecords)
		return isSeal && to.Role == peer.Executor
	})
	return func() {
		removeFilter()
		for _, m := range r.members {
			if m.ID().Role == peer.Executor {
				m.Restart()
			}
		}
	}
}

// startCollusion keeps chunk data from honest verifiers, so that none can challenge.
func (r *run) startCollusion() {
	r.report.Counts["collusion"]++
	r.addFilter(func(to peer.ID, message node.Message) bool {
		switch message.(type) {
		case *protocol.ChunkPush, *protocol.ChunkReply:
			return !r.checker.isByzantine[to]
		}
		return false
	})
}
