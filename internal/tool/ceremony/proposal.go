package ceremony

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// ProposalTerms are the choices of the operator who proposes a change.
type ProposalTerms struct {
	// Change needs no Version, GenesisHash, Epoch or Entries. A ClusterSize of 0 keeps the smallest, as far as enough collectors remain.
	protocol.Change
	// Registrations holds the joining nodes and the new addresses.
	Registrations []Registration
	// Reshares asks for new shares of the seal key, although no consensus node joins or leaves.
	Reshares bool
}

// ReadRegistration returns the unverified registration in the file at path.
func ReadRegistration(path string) (registration Registration, err error) {
	_, err = readSharedFile(path, maxNodeFileBytes, &registration)
	return registration, err
}

// MakeProposal returns the proposal of terms to follow committee, in which the nodes that chainState convicts
// leave too. Equal arguments give equal proposals. The caller checks the result.
func MakeProposal(committee *protocol.Committee, chainState *protocol.ChainState, terms ProposalTerms) (*membership.Proposal, error) {
	change := terms.Change
	change.Version, change.GenesisHash, change.Epoch = protocol.Version, committee.GenesisHash, committee.Epoch+1
	change.Entries = listEntries(committee, terms.Registrations)
	for role := range peer.Gateway {
		for index, member := range committee.GetMembers(role) {
			if chainState.GetConvicted(role).Has(index) && !slices.Contains(change.Leaving, member.NodeKey) {
				change.Leaving = append(change.Leaving, member.NodeKey)
			}
		}
	}
	smallestCluster := slices.MinFunc(committee.Clusters, func(a, b []int) int { return len(a) - len(b) })
	change.ClusterSize = cmp.Or(change.ClusterSize, min(len(smallestCluster), len(committee.Changes().ListNextMembers(&change, peer.Collector))))
	registrations, err := json.Marshal(terms.Registrations)
	if len(registrations) > membership.MaxRegistrationBytes {
		return nil, fmt.Errorf("the registrations have %d bytes, expected at most %d", len(registrations), membership.MaxRegistrationBytes)
	}
	return &membership.Proposal{
		ChangeData: membership.EncodeChange(change, nil), Reshares: terms.Reshares || committee.Changes().NeedsResharing(&change), Registrations: registrations,
	}, err
}

// listEntries omits the registrations that change nothing.
func listEntries(committee *protocol.Committee, registrations []Registration) (entries []protocol.Entry) {
	for _, registration := range registrations {
		members := committee.GetMembers(registration.Role)
		if index := protocol.FindKey(members, registration.NodeKey); index < 0 || !hasSameDetails(members[index], registration.Member) {
			entries = append(entries, protocol.Entry{Role: registration.Role, Member: registration.Member})
		}
	}
	return entries
}

// checkRegistrations checks that each node which joins or moves in proposal has signed that request.
func checkRegistrations(proposal *membership.Proposal, committee *protocol.Committee) error {
	var registrations []Registration
	change, err := proposal.ParseChange(committee)
	if err := cmp.Or(err, fileio.DecodeJSON("registrations", proposal.Registrations, &registrations)); err != nil {
		return err
	}
	for _, registration := range registrations {
		if err := registration.Verify(committee.Name); err != nil {
			return fmt.Errorf("registration of node_key=%s: %w", registration.NodeKey, err)
		}
	}
	if change.Entries = listEntries(committee, registrations); !bytes.Equal(membership.EncodeChange(*change, nil), proposal.ChangeData) {
		return errors.New("the change does not follow from the registrations")
	}
	return checkLocations(committee, registrations)
}

// FetchProposal returns the pending proposal with id and its change, after it has checked the registrations.
func FetchProposal(ctx context.Context, client *membership.Client, id protocol.Hash) (*membership.Proposal, *protocol.Change, error) {
	proposal, err := client.FetchProposal(ctx, id, checkRegistrations)
	if err != nil {
		return nil, nil, err
	}
	change, err := proposal.ParseChange(client.Committee)
	return proposal, change, err
}

// CheckProposal returns the change of proposal if an operator may approve it while the chain has chainState.
// The result then holds for every outcome of the resharing.
func CheckProposal(proposal *membership.Proposal, committee *protocol.Committee, chainState *protocol.ChainState) (*protocol.Change, error) {
	change, err := proposal.ParseChange(committee)
	if err := cmp.Or(err, checkRegistrations(proposal, committee)); err != nil {
		return nil, err
	}
	if change.Parameters != nil {
		err := checkParameters(change.Parameters, &committee.Parameters)
		if err != nil {
			return nil, err
		}
	}
	placeholders := slices.Repeat(committee.ShareKeys[:1], len(committee.Changes().ListNextMembers(change, peer.Consensus)))
	draft, err := protocol.ParseChange(membership.EncodeChange(*change, placeholders))
	if err != nil {
		return nil, err
	}
	return change, committee.Changes().CheckChange(draft, chainState)
}
