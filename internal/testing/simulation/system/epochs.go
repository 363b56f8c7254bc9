package system

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
)

// proposalTimeout is the time after which a change that has not taken effect gets a competitor.
const proposalTimeout = 4 * time.Second

// approvedChange is a change that every operator has approved.
type approvedChange struct {
	epoch uint64
	data  []byte
}

// operator implements epoch.Host for one member.
type operator struct {
	*run
	member *member
}

// AddMembers implements epoch.Host.
func (o operator) AddMembers(committee *protocol.Committee) (ids [peer.Gateway][]peer.ID) {
	for role := range peer.Gateway {
		for _, entry := range committee.GetMembers(role) {
			ids[role] = append(ids[role], o.checker.idsByKey[entry.NodeKey])
		}
	}
	return ids
}

// GetRetainedEpochs implements epoch.Host. A simulated node has only epochs of its own ledger.
func (operator) GetRetainedEpochs() (uint64, epoch.RetainedEpochs) { return 0, nil }

// QueryTransition implements epoch.Host. The simulator has only links, so no query ends.
func (operator) QueryTransition(protocol.Member, uint64, func(*protocol.Transition)) {}

// SaveCommittee implements epoch.Host.
func (o operator) SaveCommittee(committee *protocol.Committee) error {
	o.member.committee = committee
	o.checker.recordEpoch(committee)
	return nil
}

// LoadIdentity implements epoch.Host.
func (o operator) LoadIdentity(committee *protocol.Committee) (protocol.Identity, error) {
	identity := o.member.identity
	if identity.ShareKey != nil {
		id, _ := committee.FindMember(identity.NodeKey.Public())
		identity.ShareKey = o.dealShares(len(committee.Consensus))[id.Index]
	}
	return identity, nil
}

func (o operator) listChanges() (changes [][]byte) {
	for _, change := range o.changes {
		if change.epoch == o.member.committee.Epoch+1 {
			changes = append(changes, change.data)
		}
	}
	return changes
}

// dealShares stands in for a resharing of the seal key among nodeCount nodes.
func (r *run) dealShares(nodeCount int) (shares []*bls.PrivateKey) {
	_, identities := devkeys.Deal(r.secret, devkeys.Size{Consensus: nodeCount})
	for _, id := range peer.ListIDs(peer.Consensus, nodeCount) {
		shares = append(shares, identities[id].ShareKey)
	}
	return shares
}

// runEpochPhases is runPhases with changes of membership during the faults, and one more after them.
func (r *run) runEpochPhases() error {
	if r.isCollusion {
		return nil
	}
	faultDuration := r.drawDuration(4*time.Second, 12*time.Second)
	r.client = startClient(r, warmUpDuration+faultDuration)
	r.scheduleFaults(warmUpDuration, faultDuration)
	endsAt := r.world.Now().Add(warmUpDuration + faultDuration)
	for r.world.Now().Before(endsAt) {
		if _, err := r.runUntil(func() bool { return false }, r.drawDuration(0, 2*time.Second)); err != nil {
			return err
		}
		if _, err := r.changeEpoch(); err != nil {
			return err
		}
	}
	// Some of the client's transactions need the latest rules, and a conviction invalidates a pending change.
	chainState := r.checker.getChainState()
	hasConviction := chainState.ConvictedExecutors.Count()+chainState.ConvictedVerifiers.Count() > 0
	if hasConviction && r.checker.committee.Parameters.RulesVersion < protocol.LatestRules {
		err := r.requireEpochChange()
		if err != nil {
			return err
		}
	}
	if err := r.checkLiveness(); err != nil {
		return err
	}
	if err := r.requireEpochChange(); err != nil {
		return err
	}
	if err := r.checkLiveness(); err != nil {
		return err
	}
	if err := r.checkArchives(); err != nil {
		return err
	}
	r.countByzantineFaults()
	if err := r.checkRestart(); err != nil {
		return err
	}
	r.checker.checkVoids()
	return r.checker.err
}

// checkArchives waits until every honest replica holds all heights, which after a snapshot takes the
// records of earlier epochs.
func (r *run) checkArchives() error {
	for _, m := range r.members {
		if role := m.ID().Role; role != peer.Executor && role != peer.Gateway || m.isTwin || m.behavior != "" || !r.isCurrent(m) {
			continue
		}
		for deadline := r.world.Now().Add(livenessTimeout); m.getFirstHeight() != 1; {
			if r.world.Now().After(deadline) {
				return fmt.Errorf("liveness: the archive of %s starts at height %v, expected 1", m.ID(), m.getFirstHeight())
			}
			if _, err := r.runUntil(func() bool { return false }, time.Second); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *member) getFirstHeight() float64 {
	families, _ := m.Metrics().Gather()
	for _, family := range families {
		if family.GetName() == "remint_replica_first_height" {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

// changeEpoch proposes a change and waits until an epoch ends or proposalTimeout elapses.
func (r *run) changeEpoch() (hasChanged bool, err error) {
	current := r.checker.committee
	change := r.drawChange(current)
	data, err := json.Marshal(change)
	if err != nil {
		return false, err
	}
	r.logger.Info("proposing a change", "epoch", change.Epoch, "leaving", change.Leaving, "joining_count", len(change.Entries))
	r.changes = append(r.changes, approvedChange{change.Epoch, data})
	return r.runUntil(func() bool { return r.checker.committee != current }, proposalTimeout)
}

func (r *run) requireEpochChange() error {
	for range livenessTimeout / proposalTimeout {
		if hasChanged, err := r.changeEpoch(); hasChanged || err != nil {
			return err
		}
	}
	return fmt.Errorf("liveness: epoch %d does not end: %s", r.checker.committee.Epoch, r.describeMembers())
}

// drawChange replaces the convicted nodes and, in each role, may add, remove or replace one node. Such
// a node counts against the fault bound for the rest of the run, and the bounds stay the same.
func (r *run) drawChange(current *protocol.Committee) *protocol.Change {
	change := &protocol.Change{Version: protocol.Version, GenesisHash: current.GenesisHash, Epoch: current.Epoch + 1, ClusterSize: 3}
	if parameters := current.Parameters; parameters.RulesVersion < protocol.LatestRules {
		parameters.RulesVersion, parameters.Work, parameters.Fee, change.Parameters = protocol.LatestRules, 2, 2, &parameters
		parameters.Money = makeMoney(r.checker.reference.genesisSupply, parameters.RulesVersion)
	}
	for role := range peer.Gateway {
		entries, convicted := current.GetMembers(role), r.checker.getChainState().GetConvicted(role)
		for index := range convicted.All() {
			change.Leaving = append(change.Leaving, entries[index].NodeKey)
			change.Entries = append(change.Entries, r.addJoiningMember(role))
		}
		if convicted.Count() > 0 {
			continue
		}
		switch choice := r.random.IntN(6); {
		case choice == 0 && len(entries)%3 != 0 && r.spareFaults[role] > 0:
			r.spareFaults[role]--
			change.Entries = append(change.Entries, r.addJoiningMember(role))
		case choice < 4:
			leaving, found := r.drawLeavingMember(role, entries)
			if !found {
				continue
			}
			if change.Leaving = append(change.Leaving, leaving.NodeKey); choice > 0 || len(entries)%3 == 1 {
				change.Entries = append(change.Entries, r.addJoiningMember(role))
			}
		}
	}
	for _, share := range r.dealShares(len(current.Changes().ListNextMembers(change, peer.Consensus))) {
		change.ShareKeys = append(change.ShareKeys, share.Public())
	}
	return change
}

func (r *run) findMember(entry protocol.Member) *member {
	return r.findMemberByID(r.checker.idsByKey[entry.NodeKey])
}

func (r *run) findMemberByID(id peer.ID) *member {
	return r.members[slices.IndexFunc(r.members, func(m *member) bool { return m.ID() == id })]
}

func (r *run) drawLeavingMember(role peer.Role, entries []protocol.Member) (leaving protocol.Member, found bool) {
	for _, index := range r.random.Perm(len(entries)) {
		m := r.findMember(entries[index])
		if !m.isFaulty && r.spareFaults[role] > 0 {
			m.isFaulty = true
			r.spareFaults[role]--
		}
		if m.isFaulty {
			return entries[index], true
		}
	}
	return leaving, false
}

// addJoiningMember starts a node with new keys and an empty disk, which knows the current epoch.
func (r *run) addJoiningMember(role peer.Role) protocol.Entry {
	id, secret := peer.ID{Role: role}, r.secret
	for _, m := range r.members {
		if m.ID().Role == role {
			id.Index = max(id.Index, m.ID().Index+1)
		}
	}
	binary.BigEndian.PutUint64(secret[8:], uint64(id.Index))
	genesis, identities := devkeys.Deal(secret, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 1})
	entry := protocol.Entry{Role: role, Member: genesis.GetMembers(role)[0]}
	entry.ShareKey = nil
	m := &member{isFaulty: true}
	if behaviors := listBehaviors(role); !r.isFaultFree && len(behaviors) > 0 && r.random.IntN(4) == 0 {
		m.behavior = pickOne(r.random, behaviors...)
	}
	r.checker.idsByKey[entry.NodeKey] = id
	r.addMember(id, m, identities[peer.ID{Role: role}])
	if m.identity.VoteKey != nil {
		// addMember may have made it a wildcard key.
		entry.Possession = m.identity.VoteKey.ProvePossession()
	}
	return entry
}

// isCurrent reports whether m is a gateway or a member of the latest epoch.
func (r *run) isCurrent(m *member) bool {
	if m.ID().Role == peer.Gateway {
		return true
	}
	_, isMember := r.checker.committee.FindMember(m.identity.NodeKey.Public())
	return isMember
}

// recordEpoch checks that all nodes enter the same epochs.
func (c *checker) recordEpoch(committee *protocol.Committee) {
	first := committee.MakeFirstBlock()
	if committee.Epoch > c.committee.Epoch {
		c.recordSealed(committee.Transition.Record.Approved.Result.Header.ComputeID())
		c.committee, c.blocks[first.Header.ComputeID()] = committee, first
		c.counts["epoch"]++
	}
	if expected := c.committee.FindByEpoch(committee.Epoch).MakeFirstBlock(); first.Header.ComputeID() != expected.Header.ComputeID() {
		c.reportViolation("fork: epoch %d starts at heights %d and %d", committee.Epoch, expected.Header.Height, first.Header.Height)
	}
	c.recordFinalized(first.Header.ComputeID())
}

// recordClosingBlock checks a finalized block above the end of its epoch, which no result follows.
func (c *checker) recordClosingBlock(id protocol.Hash, block *protocol.Block) {
	slot := [2]uint64{block.Header.ChainState.EndHeight, block.Header.Height}
	if known, found := c.closingBlocks[slot]; found {
		if known != id {
			c.reportViolation("fork: blocks %s and %s are finalized at height %d", known, id, block.Header.Height)
		}
		return
	}
	c.closingBlocks[slot] = id
	c.recordFinalized(block.Header.Parent)
	c.checkBatches(block)
	c.checkDecisions(block)
	// The last result counts the closing blocks with voids.
	if chainState := &block.Header.ChainState; chainState.Draws.GetChargedHeights(block.Header.Height) > 0 {
		voided := c.voided[chainState.EndHeight]
		voided.Set(voided.Count())
		c.voided[chainState.EndHeight] = voided
		c.counts["closing void"]++
	}
}

func (c *checker) getChainState() *protocol.ChainState {
	return &c.blocks[c.chain[len(c.chain)-1]].Header.ChainState
}
