package ceremony

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/nodedir"
)

func hasSameLocation(a, b protocol.Member) bool { return a.Address == b.Address && a.Site == b.Site }

func findMember(committee *protocol.Committee, nodeKey eddsa.PublicKey) (protocol.Member, bool) {
	id, isMember := committee.FindMember(nodeKey)
	if !isMember {
		return protocol.Member{}, false
	}
	return committee.GetMembers(id.Role)[id.Index], true
}

// hasMoved reports whether member had another address or site before the epoch of committee.
func hasMoved(committee *protocol.Committee, member protocol.Member) bool {
	for epoch := committee.Previous; epoch != nil; epoch = epoch.Previous {
		if earlier, wasMember := findMember(epoch, member.NodeKey); wasMember && !hasSameLocation(earlier, member) {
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
		if isMember && hasSameLocation(member, registration.Member) {
			continue
		}
		if index := slices.IndexFunc(registrations, func(other Registration) bool {
			return other.NodeKey == registration.NodeKey && other.Epoch == committee.Epoch+1 && !hasSameLocation(other.Member, registration.Member)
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
