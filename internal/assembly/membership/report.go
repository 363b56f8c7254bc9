package membership

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxListedUpgrades bounds the versions that faulty members can add to ListUpgrades. A member offers two, so
// at most three are offered by enough members.
const maxListedUpgrades = 3

// Report is one consensus node's view of the next change. Nothing in it is proven.
type Report struct {
	// Reporter names the node that answered. The recipient sets it.
	Reporter string `json:"-"`
	Epoch    uint64 `json:"epoch"`
	// Versions holds the peer protocol that the node speaks, and the rules of Epoch.
	Versions           protocol.Versions `json:"versions"`
	ConvictedExecutors bitmap.Bitmap     `json:"convicted_executors"`
	ConvictedVerifiers bitmap.Bitmap     `json:"convicted_verifiers"`
	// Draws is nil before Rules6, and while the node has no role.
	Draws *DrawStatus `json:"draw_budget,omitempty"`
	// Offers holds the later versions that each member is ready to run, by role and index.
	Offers    [peer.Gateway][][]protocol.Versions `json:"offers"`
	Proposals []Tally                             `json:"proposals"`
}

// DrawStatus is the state of the chain's protocol.DrawBudget.
type DrawStatus struct {
	Number         int `json:"number"`
	RemainingCount int `json:"remaining"`
}

func (s DrawStatus) String() string {
	return fmt.Sprintf("%d of %d remain in budget %d", s.RemainingCount, protocol.MaxSpentDraws, s.Number)
}

// Tally is the progress of one proposal.
type Tally struct {
	ID        protocol.Hash `json:"id"`
	Approvals Count         `json:"approvals"`
	// Deals and Confirmations are nil until the node takes part in a resharing.
	Deals         *Count `json:"deals,omitempty"`
	Confirmations *Count `json:"confirmations,omitempty"`
	// Copies counts the executors that have synced the complete change. It is nil until the node waits for them.
	Copies *Count `json:"copies,omitempty"`
	// Delay is empty unless the node withholds its vote because too few members would remain.
	Delay string `json:"delay,omitempty"`
}

// Count describes the nodes of a set that have completed a step.
type Count struct {
	Count    int      `json:"count"`
	Required int      `json:"required"`
	Missing  []string `json:"missing"`
}

// countNodes requires all but f of nodeCount nodes.
func countNodes(nodeCount int, getName func(index int) string, isPresent func(index int) bool) Count {
	missing := []string{}
	for index := range nodeCount {
		if !isPresent(index) {
			missing = append(missing, getName(index))
		}
	}
	return Count{Count: nodeCount - len(missing), Required: nodeCount - peer.ComputeFaultBound(nodeCount), Missing: missing}
}

// IsEnough reports whether the step is complete without the missing nodes.
func (c Count) IsEnough() bool { return c.Count >= c.Required }

func (c Count) String() string {
	return fmt.Sprintf("%d of %d (%d required)", c.Count, c.Count+len(c.Missing), c.Required)
}

// Readiness counts the members that are ready to run Versions.
type Readiness struct {
	protocol.Versions
	Roles   map[peer.Role]Count `json:"roles"`
	IsReady bool                `json:"ready"`
}

// GetChainState returns the convictions and the number of the draw budget.
func (r *Report) GetChainState() *protocol.ChainState {
	chainState := &protocol.ChainState{ConvictedExecutors: r.ConvictedExecutors, ConvictedVerifiers: r.ConvictedVerifiers}
	if r.Draws != nil {
		chainState.Draws.Number = r.Draws.Number
	}
	return chainState
}

// FindTally returns the tally of the proposal with id, or nil.
func (r *Report) FindTally(id protocol.Hash) *Tally {
	if index := slices.IndexFunc(r.Proposals, func(tally Tally) bool { return tally.ID == id }); index >= 0 {
		return &r.Proposals[index]
	}
	return nil
}

// canRunTarget reports whether one of the binaries with the versions offered can run an epoch with target.
func canRunTarget(offered []protocol.Versions, target protocol.Versions) bool {
	return slices.ContainsFunc(offered, func(v protocol.Versions) bool { return v.PeerProtocol == target.PeerProtocol && v.Covers(target) })
}

func (r *Report) computeReadiness(target protocol.Versions) Readiness {
	readiness := Readiness{Versions: target, Roles: map[peer.Role]Count{}, IsReady: true}
	for role := range peer.Gateway {
		count := countNodes(len(r.Offers[role]),
			func(index int) string { return peer.ID{Role: role, Index: index}.String() },
			func(index int) bool { return canRunTarget(r.Offers[role][index], target) })
		readiness.Roles[role], readiness.IsReady = count, readiness.IsReady && count.IsEnough()
	}
	return readiness
}

// ListUpgrades returns the readiness for the versions that most members offer.
func (r *Report) ListUpgrades() []Readiness {
	offerCounts := map[protocol.Versions]int{}
	for _, versions := range slices.Concat(slices.Concat(r.Offers[:]...)...) {
		if !r.Versions.Covers(versions) {
			offerCounts[versions]++
		}
	}
	targets := slices.SortedFunc(maps.Keys(offerCounts), func(a, b protocol.Versions) int {
		return cmp.Or(offerCounts[b]-offerCounts[a], cmp.Compare(a.PeerProtocol, b.PeerProtocol), cmp.Compare(a.Rules, b.Rules))
	})
	upgrades := make([]Readiness, min(len(targets), maxListedUpgrades))
	for index := range upgrades {
		upgrades[index] = r.computeReadiness(targets[index])
	}
	return upgrades
}

// getTargetVersions returns the versions of the epoch that change begins.
func (r *Report) getTargetVersions(change *protocol.Change) protocol.Versions {
	target := protocol.Versions{PeerProtocol: max(r.Versions.PeerProtocol, change.PeerProtocol), Rules: r.Versions.Rules}
	if change.Parameters != nil {
		target.Rules = max(target.Rules, change.Parameters.RulesVersion)
	}
	return target
}

// CheckReadiness returns an error if change raises a version, and more than f members of a role are not ready.
func (r *Report) CheckReadiness(change *protocol.Change) error {
	target := r.getTargetVersions(change)
	if target == r.Versions {
		return nil
	}
	readiness := r.computeReadiness(target)
	if readiness.IsReady {
		return nil
	}
	var counts []string
	for role := range peer.Gateway {
		if count := readiness.Roles[role]; !count.IsEnough() {
			counts = append(counts, fmt.Sprint(role, " ", count))
		}
	}
	return fmt.Errorf("too few nodes have a binary with %s: %s", target, strings.Join(counts, ", "))
}
