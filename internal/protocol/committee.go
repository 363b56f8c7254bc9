package protocol

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
)

// ErrInvalid is wrapped by every error that reports a well-formed value which breaks a rule.
var ErrInvalid = errors.New("invalid")

func newInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// ChainID is the prefix of the genesis hash that each transaction carries.
type ChainID [16]byte

// Committee is a validated genesis with the members and parameters of one epoch, and the values
// derived from them. It is immutable.
type Committee struct {
	Genesis
	GenesisHash Hash
	ChainID     ChainID
	// Epoch is part of every signed statement but the seal.
	Epoch uint64
	// Previous is the committee of the epoch that Transition ended. Both are nil in epoch 0.
	Previous   *Committee
	Transition *Transition
	// Clusters holds the collector indexes of each cluster, in ascending order.
	Clusters [][]int
	// The BLS keys, by node index.
	ConsensusKeys, ShareKeys, VerifierKeys []*bls.PublicKey
	combiners                              CombinerSchedule
	// peerProtocol is the highest that a Change has named, or 0.
	peerProtocol uint64
}

// Identity holds the private keys of a node. VoteKey and ShareKey are nil in roles without them.
type Identity struct {
	NodeKey           *eddsa.PrivateKey
	VoteKey, ShareKey *bls.PrivateKey
}

// NewCommittee validates genesis, except for the proofs of possession.
func NewCommittee(genesis *Genesis) (*Committee, error) {
	if genesis.Version != Version {
		return nil, fmt.Errorf("genesis has version %d, expected %d", genesis.Version, Version)
	}
	if genesis.SealKey == nil {
		return nil, errors.New("genesis has no seal_key")
	}
	if err := cmp.Or(genesis.Parameters.validate(), genesis.validateMoney()); err != nil {
		return nil, fmt.Errorf("genesis parameters: %w", err)
	}
	c := &Committee{Genesis: *genesis}
	c.Parameters.RulesVersion = max(c.Parameters.RulesVersion, Rules1)
	owners := map[eddsa.PublicKey]peer.ID{}
	for role := range peer.Gateway {
		members := c.GetMembers(role)
		if len(members) == 0 || len(members) > MaxRoleSize {
			return nil, fmt.Errorf("genesis has %d %s nodes, expected 1 to %d", len(members), role, MaxRoleSize)
		}
		for index, member := range members {
			id := peer.ID{Role: role, Index: index}
			if owner, used := owners[member.NodeKey]; used {
				return nil, fmt.Errorf("genesis: %s and %s have the same node_key", owner, id)
			}
			owners[member.NodeKey] = id
			if err := c.addMember(id, member); err != nil {
				return nil, fmt.Errorf("genesis: %s: %w", id, err)
			}
		}
	}
	if err := c.validatePayoutAccounts(); err != nil {
		return nil, err
	}
	c.combiners = newCombinerSchedule(c.Consensus)
	c.GenesisHash = genesis.computeHash()
	c.ChainID = ChainID(c.GenesisHash[:])
	return c, nil
}

func (c *Committee) addMember(id peer.ID, member Member) error {
	isConsensus := id.Role == peer.Consensus
	if (member.VoteKey != nil) != (isConsensus || id.Role == peer.Verifier) || (member.ShareKey != nil) != isConsensus {
		return errors.New("exactly the consensus nodes and verifiers have a vote_key, and exactly the consensus nodes a share_key")
	}
	switch id.Role {
	case peer.Collector:
		if member.Cluster < 0 || member.Cluster > len(c.Clusters) {
			return fmt.Errorf("cluster=%d, expected 0 to %d: number the clusters in order of first use", member.Cluster, len(c.Clusters))
		}
		if member.Cluster == len(c.Clusters) {
			c.Clusters = append(c.Clusters, nil)
		}
		c.Clusters[member.Cluster] = append(c.Clusters[member.Cluster], id.Index)
	case peer.Consensus:
		c.ConsensusKeys, c.ShareKeys = append(c.ConsensusKeys, member.VoteKey), append(c.ShareKeys, member.ShareKey)
	case peer.Verifier:
		c.VerifierKeys = append(c.VerifierKeys, member.VoteKey)
	}
	return nil
}

// VerifyPossessions checks every proof of possession, at one pairing each. Whoever accepts a
// genesis file must have done so once, because aggregate signatures are forgeable otherwise.
func (s SignatureChecker) VerifyPossessions() error {
	for _, role := range []peer.Role{peer.Consensus, peer.Verifier} {
		for index, member := range s.committee.GetMembers(role) {
			if !bls.VerifyPossession(member.VoteKey, member.Possession) {
				return newInvalidError("proof of possession of %s", peer.ID{Role: role, Index: index})
			}
		}
	}
	return nil
}

// GetMembers returns the registered nodes of role.
func (g *Genesis) GetMembers(role peer.Role) []Member {
	switch role {
	case peer.Collector:
		return g.Collectors
	case peer.Consensus:
		return g.Consensus
	case peer.Executor:
		return g.Executors
	case peer.Verifier:
		return g.Verifiers
	}
	return nil
}

// ListIDs returns the IDs of all registered nodes of role.
func (c *Committee) ListIDs(role peer.Role) []peer.ID {
	return peer.ListIDs(role, len(c.GetMembers(role)))
}

// GetFaultBound returns f, the largest number below a third of role.
func (c *Committee) GetFaultBound(role peer.Role) int {
	return peer.ComputeFaultBound(len(c.GetMembers(role)))
}

// GetQuorum returns the size of a consensus quorum, which is also the threshold of SealKey.
func (c *Committee) GetQuorum() int { return len(c.Consensus) - c.GetFaultBound(peer.Consensus) }

// GetResultQuorum returns the number of executors that must sign a result (I8).
func (c *Committee) GetResultQuorum() int { return c.GetFaultBound(peer.Executor) + 1 }
