package protocol

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
)

// MaxChangeBytes bounds the JSON form of a Change. It admits about 400 joining verifiers.
const MaxChangeBytes = 256 << 10

// Change is the difference between an epoch and the one before.
type Change struct {
	Version     int    `json:"version"`
	GenesisHash Hash   `json:"genesis_hash"`
	Epoch       uint64 `json:"epoch"`
	// Leaving holds node keys.
	Leaving []eddsa.PublicKey `json:"leaving"`
	// Entries holds the joining nodes, and the new Address, Site and OperatorInfo of nodes that stay.
	Entries []Entry `json:"entries"`
	// ClusterSize is the least size of a cluster.
	ClusterSize int `json:"cluster_size"`
	// ShareKeys is a new sharing of the SealKey, by consensus index in the new epoch. It may be empty
	// if no consensus node joins or leaves.
	ShareKeys []*bls.PublicKey `json:"share_keys"`
	// Parameters, if not nil, replaces those of the previous epoch.
	Parameters *Parameters `json:"parameters,omitempty"`
	// PayoutAccounts adds to and overrides those of the previous epoch.
	PayoutAccounts PayoutAccounts `json:"payout_accounts,omitempty"`
	// PeerProtocol, if not 0, is the one that nodes speak from this epoch on.
	PeerProtocol uint64 `json:"peer_protocol,omitempty"`
	// DrawBudget, if it exceeds the chain's DrawBudget.Number, renews that budget before the epoch ends.
	DrawBudget int `json:"draw_budget,omitempty"`
}

// Entry is a Member, without a Cluster or ShareKey, and its role.
type Entry struct {
	Role peer.Role `json:"role"`
	Member
}

// ParseChange decodes the JSON form of a Change.
func ParseChange(data []byte) (*Change, error) {
	if len(data) > MaxChangeBytes {
		return nil, fmt.Errorf("change has %d bytes, expected at most %d", len(data), MaxChangeBytes)
	}
	var change Change
	return &change, fileio.DecodeJSON("change", data, &change)
}

// MakeEndDecision returns the decision that approves the Change with the JSON form changeData.
func MakeEndDecision(changeData []byte) Decision {
	return Decision{Kind: EndEpoch, ChangeID: HashBytes(DomainChange, changeData)}
}

// FindKey returns the index of the member with nodeKey, or -1.
func FindKey(members []Member, nodeKey eddsa.PublicKey) int {
	return slices.IndexFunc(members, func(member Member) bool { return member.NodeKey == nodeKey })
}

// FindMember returns the ID of the node with nodeKey.
func (c *Committee) FindMember(nodeKey eddsa.PublicKey) (id peer.ID, found bool) {
	for role := range peer.Gateway {
		if index := FindKey(c.GetMembers(role), nodeKey); index >= 0 {
			return peer.ID{Role: role, Index: index}, true
		}
	}
	return peer.ID{}, false
}

// ListNextMembers returns the nodes of role after change. A joining node takes the index of a leaving
// one if there is any, so a replacement renumbers no other node.
func (r ChangeRules) ListNextMembers(change *Change, role peer.Role) []Member {
	members := slices.Clone(r.committee.GetMembers(role))
	isLeaving := func(member Member) bool { return slices.Contains(change.Leaving, member.NodeKey) }
	for _, entry := range change.Entries {
		if entry.Role != role {
			continue
		}
		if index := FindKey(members, entry.NodeKey); index >= 0 {
			members[index].Address, members[index].Site, members[index].OperatorInfo = entry.Address, entry.Site, entry.OperatorInfo
		} else if index = slices.IndexFunc(members, isLeaving); index >= 0 {
			members[index] = entry.Member
		} else {
			members = append(members, entry.Member)
		}
	}
	return slices.DeleteFunc(members, isLeaving)
}

// NeedsResharing reports whether a consensus node joins or leaves in change.
func (r ChangeRules) NeedsResharing(change *Change) bool {
	return !slices.EqualFunc(r.committee.Consensus, r.ListNextMembers(change, peer.Consensus), func(a, b Member) bool { return a.NodeKey == b.NodeKey })
}

// checkEntries checks that change follows c, and names each node once and in its role.
func (r ChangeRules) checkEntries(change *Change) error {
	if change.Version != Version || change.GenesisHash != r.committee.GenesisHash || change.Epoch != r.committee.Epoch+1 {
		return fmt.Errorf("version=%d, genesis_hash=%s and epoch=%d, expected %d, %s and %d",
			change.Version, change.GenesisHash, change.Epoch, Version, r.committee.GenesisHash, r.committee.Epoch+1)
	}
	isNamed := map[eddsa.PublicKey]bool{}
	for _, nodeKey := range change.Leaving {
		if _, isMember := r.committee.FindMember(nodeKey); !isMember || isNamed[nodeKey] {
			return fmt.Errorf("leaving node_key=%s is repeated or not a member of epoch %d", nodeKey, r.committee.Epoch)
		}
		isNamed[nodeKey] = true
	}
	for _, entry := range change.Entries {
		id, isMember := r.committee.FindMember(entry.NodeKey)
		switch {
		case isNamed[entry.NodeKey]:
			return fmt.Errorf("node_key=%s is named twice", entry.NodeKey)
		case entry.Role >= peer.Gateway || isMember && id.Role != entry.Role:
			return fmt.Errorf("node_key=%s cannot have role=%s", entry.NodeKey, entry.Role)
		case !isMember && r.committee.HasEverIncluded(entry.NodeKey):
			return fmt.Errorf("node_key=%s has left in an earlier epoch: a node returns with new keys", entry.NodeKey)
		case !isMember && entry.VoteKey != nil && !bls.VerifyPossession(entry.VoteKey, entry.Possession):
			return fmt.Errorf("node_key=%s: possession is not a proof for vote_key", entry.NodeKey)
		}
		isNamed[entry.NodeKey] = true
	}
	return nil
}

// HasEverIncluded reports whether nodeKey is that of a member of this epoch or an earlier one.
func (c *Committee) HasEverIncluded(nodeKey eddsa.PublicKey) bool {
	for epoch := c; epoch != nil; epoch = epoch.Previous {
		if _, isMember := epoch.FindMember(nodeKey); isMember {
			return true
		}
	}
	return false
}

// applyChange returns the members after change, with the clusters drawn from beacon.
func (r ChangeRules) applyChange(change *Change, beacon bls.Signature) (*Committee, error) {
	if err := r.checkEntries(change); err != nil {
		return nil, err
	}
	members := r.committee.Genesis
	members.PayoutAccounts = r.committee.PayoutAccounts.applyChange(change)
	if change.Parameters != nil {
		members.Parameters = *change.Parameters
		if next, current := max(members.Parameters.RulesVersion, Rules1), r.committee.Parameters.RulesVersion; next < current {
			return nil, fmt.Errorf("rules_version=%d, expected at least the current %d: earlier rules cannot read the state of later ones", next, current)
		}
		// A node checks an upgrade to rules that it lacks. ApplyTransition refuses to enter them.
		members.Parameters.RulesVersion = min(members.Parameters.RulesVersion, Implemented.Rules)
	}
	members.Collectors, members.Consensus = r.ListNextMembers(change, peer.Collector), r.ListNextMembers(change, peer.Consensus)
	members.Executors, members.Verifiers = r.ListNextMembers(change, peer.Executor), r.ListNextMembers(change, peer.Verifier)
	if count := len(change.ShareKeys); count != len(members.Consensus) && (count > 0 || r.NeedsResharing(change)) {
		return nil, fmt.Errorf("%d share_keys, expected one for each of the %d consensus nodes", count, len(members.Consensus))
	}
	for index, shareKey := range change.ShareKeys {
		members.Consensus[index].ShareKey = shareKey
	}
	if change.ClusterSize < 1 || change.ClusterSize > len(members.Collectors) {
		return nil, fmt.Errorf("cluster_size=%d, expected 1 to the %d collectors", change.ClusterSize, len(members.Collectors))
	}
	AssignClusters(members.Collectors, change.ClusterSize, beacon)
	next, err := NewCommittee(&members)
	if err != nil {
		return nil, err
	}
	next.GenesisHash, next.ChainID, next.Epoch, next.Previous = r.committee.GenesisHash, r.committee.ChainID, change.Epoch, r.committee
	next.peerProtocol = max(r.committee.peerProtocol, change.PeerProtocol)
	return next, nil
}

// AssignClusters orders collectors by a hash of beacon, so that no operator can choose its cluster,
// and divides them into clusters of at least clusterSize.
func AssignClusters(collectors []Member, clusterSize int, beacon bls.Signature) {
	computeRank := func(member Member) []byte {
		rank := sha256.Sum256(slices.Concat([]byte("remint/clusters/v1"), beacon[:], member.NodeKey[:]))
		return rank[:]
	}
	slices.SortFunc(collectors, func(a, b Member) int { return bytes.Compare(computeRank(a), computeRank(b)) })
	clusterCount := len(collectors) / clusterSize
	for index := range collectors {
		collectors[index].Cluster = index * clusterCount / len(collectors)
	}
}

// CheckChange returns nil if a consensus node may approve change while the chain has chainState.
func (r ChangeRules) CheckChange(change *Change, chainState *ChainState) error {
	next, err := r.applyChange(change, bls.Signature{})
	if err != nil {
		return err
	}
	if change.PeerProtocol != 0 && change.PeerProtocol < Implemented.PeerProtocol {
		return fmt.Errorf("peer_protocol=%d, expected at least the current %d", change.PeerProtocol, Implemented.PeerProtocol)
	}
	if change.DrawBudget != 0 && r.committee.Parameters.RulesVersion < Rules6 {
		return fmt.Errorf("draw_budget=%d under rules_version=%d, which has no such budget", change.DrawBudget, r.committee.Parameters.RulesVersion)
	}
	if nextNumber := chainState.Draws.Number + 1; change.DrawBudget < 0 || change.DrawBudget > nextNumber {
		return fmt.Errorf("draw_budget=%d, expected 0 to %d", change.DrawBudget, nextNumber)
	}
	violations := []error{next.checkDistinctMembers()}
	for role := range peer.Gateway {
		violations = append(violations, r.checkFaultBound(role, next.GetMembers(role), chainState.GetConvicted(role)))
	}
	return errors.Join(violations...)
}

func (c *Committee) checkDistinctMembers() error {
	owners := map[string]peer.ID{}
	for role := range peer.Gateway {
		for index, member := range c.GetMembers(role) {
			id := peer.ID{Role: role, Index: index}
			var claims []string
			if member.Address != "" {
				claims = append(claims, "address "+member.Address)
			}
			if member.VoteKey != nil {
				claims = append(claims, fmt.Sprintf("vote_key %x", member.VoteKey.Bytes()))
			}
			for _, claim := range claims {
				if owner, isClaimed := owners[claim]; isClaimed {
					return fmt.Errorf("%s and %s would have the same %s", owner, id, claim)
				}
				owners[claim] = id
			}
		}
	}
	return nil
}
