package ceremony

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

func hasSameDetails(a, b protocol.Member) bool {
	return a.Address == b.Address && a.Site == b.Site && a.OperatorInfo == b.OperatorInfo
}

func findMember(committee *protocol.Committee, nodeKey eddsa.PublicKey) (protocol.Member, bool) {
	id, isMember := committee.FindMember(nodeKey)
	if !isMember {
		return protocol.Member{}, false
	}
	return committee.GetMembers(id.Role)[id.Index], true
}

// hasMoved reports whether member had another address, site or operator before the epoch of committee.
func hasMoved(committee *protocol.Committee, member protocol.Member) bool {
	for epoch := committee.Previous; epoch != nil; epoch = epoch.Previous {
		if earlier, wasMember := findMember(epoch, member.NodeKey); wasMember && !hasSameDetails(earlier, member) {
			return true
		}
	}
	return false
}

// checkLocations returns an error unless every new address and site in registrations is well-formed
// and is the one that its node requests for the epoch after committee.
func checkLocations(committee *protocol.Committee, registrations []Registration) error {
	for _, registration := range registrations {
		member, isMember := findMember(committee, registration.NodeKey)
		if isMember && hasSameDetails(member, registration.Member) {
			continue
		}
		if index := slices.IndexFunc(registrations, func(other Registration) bool {
			return other.NodeKey == registration.NodeKey && other.Epoch == committee.Epoch+1 && !hasSameDetails(other.Member, registration.Member)
		}); index >= 0 {
			return fmt.Errorf("node_key=%s has two registrations, with the addresses %q and %q: remove the superseded one",
				registration.NodeKey, registration.Address, registrations[index].Address)
		}
		// No move has superseded a registration without an epoch until the member's first.
		if isMember && registration.Epoch != committee.Epoch+1 && (registration.Epoch != 0 || hasMoved(committee, member)) {
			return fmt.Errorf("the registration that would move the %s at %q to %q is superseded: it is not signed for epoch %d, so replace it with one from `remint membership register`",
				registration.Role, member.Address, registration.Address, committee.Epoch+1)
		}
		if err := nodedir.CheckAddress(registration.Address); err != nil {
			return fmt.Errorf("registration of node_key=%s: %w", registration.NodeKey, err)
		}
	}
	return nil
}

// Register writes a new registration of a current member, and returns its path. An empty address, site,
// operator or contact stays as it is. epoch is that of the proposal, or 0 for the one after the node's latest.
func Register(node *nodedir.Directory, address, site string, info protocol.OperatorInfo, epoch uint64) (string, error) {
	committee, err := node.LoadCommittee()
	if err != nil {
		return "", err
	}
	id, isMember := committee.FindMember(node.Identity.NodeKey.Public())
	if !isMember {
		return "", fmt.Errorf("%s is not a member of epoch %d", node.Path, committee.Epoch)
	}
	switch epoch = cmp.Or(epoch, committee.Epoch+1); {
	case epoch <= committee.Epoch:
		return "", fmt.Errorf("epoch=%d, expected more than the node's epoch %d", epoch, committee.Epoch)
	case epoch > committee.Epoch+1 && address == "":
		return "", fmt.Errorf("epoch=%d needs an explicit address, because %s knows only its address of epoch %d", epoch, node.Path, committee.Epoch)
	case address != "":
		if err := nodedir.CheckAddress(address); err != nil {
			return "", err
		}
	}
	member := committee.GetMembers(id.Role)[id.Index]
	registration, err := signRegistration(node.Identity, NodeSpec{
		Network: committee.Name, Role: id.Role, Address: cmp.Or(address, member.Address), Site: cmp.Or(site, member.Site),
		OperatorInfo: protocol.OperatorInfo{Operator: cmp.Or(info.Operator, member.Operator), Contact: cmp.Or(info.Contact, member.Contact)},
	}, epoch)
	if err != nil {
		return "", err
	}
	return node.ResolvePath(RegistrationName), fileio.WriteJSON(node.ResolvePath(RegistrationName), registration, 0o644)
}
