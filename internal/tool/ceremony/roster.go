package ceremony

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
)

// Terms are the choices that define a network, apart from its nodes and accounts.
type Terms struct {
	Network    string              `json:"network"`
	TimeMs     uint64              `json:"time_ms"`
	Parameters protocol.Parameters `json:"parameters"`
	// ClusterSize is the least size of a cluster. Remaining collectors are spread over the clusters.
	ClusterSize    int                     `json:"cluster_size"`
	PayoutAccounts protocol.PayoutAccounts `json:"payout_accounts,omitempty"`
}

// Roster is everything in a genesis that is fixed before the key generation.
type Roster struct {
	Version int `json:"version"`
	Terms
	AccountCount uint64        `json:"account_count"`
	StateRoot    protocol.Hash `json:"state_root"`
	// Registrations is in the order of node indexes, which Initialize makes that of the node keys.
	Registrations []Registration `json:"registrations"`
}

// ListRegistrations returns the registrations of role, by node index.
func (r *Roster) ListRegistrations(role peer.Role) []Registration {
	return slices.DeleteFunc(slices.Clone(r.Registrations), func(registration Registration) bool { return registration.Role != role })
}

// ListMembers returns the nodes of role, without what the key generation assigns.
func (r *Roster) ListMembers(role peer.Role) (members []protocol.Member) {
	for _, registration := range r.ListRegistrations(role) {
		members = append(members, registration.Member)
	}
	return members
}

// validate checks that every outcome of the key generation gives a valid genesis. getSource names
// the registration with an index in errors.
func (r *Roster) validate(getSource func(index int) string) error {
	if r.Version != formatVersion {
		return fmt.Errorf("roster has version %d, expected %d", r.Version, formatVersion)
	}
	verifyErrors := make([]error, len(r.Registrations))
	parallel.ForEach(len(r.Registrations), func(index int) {
		if err := r.Registrations[index].Verify(r.Network); err != nil {
			verifyErrors[index] = fmt.Errorf("%s: %w", getSource(index), err)
		}
	})
	if err := errors.Join(verifyErrors...); err != nil {
		return err
	}
	owners := map[string]int{}
	for index, registration := range r.Registrations {
		claims := []string{"address " + registration.Address, "node_key " + registration.NodeKey.String()}
		if registration.VoteKey != nil {
			claims = append(claims, fmt.Sprintf("vote_key %x", registration.VoteKey.Bytes()))
		}
		for _, claim := range claims {
			if owner, isClaimed := owners[claim]; isClaimed {
				return fmt.Errorf("%s and %s have the same %s", getSource(owner), getSource(index), claim)
			}
			owners[claim] = index
		}
	}
	if count := len(r.ListRegistrations(peer.Collector)); r.ClusterSize < 1 || r.ClusterSize > count {
		return fmt.Errorf("cluster-size=%d, expected 1 to the %d registered collectors", r.ClusterSize, count)
	}
	if err := r.checkNamedAccounts(); err != nil {
		return err
	}
	placeholder := bls.NewPrivateKey([32]byte{}).Public()
	_, err := r.makeGenesis(&dkg.Key{GroupKey: placeholder, ShareKeys: slices.Repeat([]*bls.PublicKey{placeholder}, len(r.Registrations))}, bls.Signature{})
	return err
}

// checkNamedAccounts checks that the issuer and the payout accounts exist. Anyone could create an absent one.
func (r *Roster) checkNamedAccounts() error {
	if issuer := r.Parameters.Issuer; issuer.IsSet && issuer.ID >= r.AccountCount {
		return fmt.Errorf("issuer=%s, expected one of the %d accounts of the genesis", issuer, r.AccountCount)
	}
	for nodeKey, account := range r.PayoutAccounts {
		if account >= r.AccountCount {
			return fmt.Errorf("payout_accounts has account=%d for node_key=%s, expected one of the %d accounts of the genesis", account, nodeKey, r.AccountCount)
		}
	}
	return nil
}

// makeGenesis combines the roster with the outcome of the key generation. The collectors are
// ordered by a hash of beacon, so no operator can choose its cluster.
func (r *Roster) makeGenesis(key *dkg.Key, beacon bls.Signature) (*protocol.Committee, error) {
	genesis := &protocol.Genesis{
		Version: protocol.Version, Name: r.Network, TimeMs: r.TimeMs, Parameters: r.Parameters,
		AccountCount: r.AccountCount, StateRoot: r.StateRoot, SealKey: key.GroupKey, PayoutAccounts: r.PayoutAccounts,
		Collectors: r.ListMembers(peer.Collector), Consensus: r.ListMembers(peer.Consensus),
		Executors: r.ListMembers(peer.Executor), Verifiers: r.ListMembers(peer.Verifier),
	}
	for index := range genesis.Consensus {
		genesis.Consensus[index].ShareKey = key.ShareKeys[index]
	}
	protocol.AssignClusters(genesis.Collectors, r.ClusterSize, beacon)
	return protocol.NewCommittee(genesis)
}
