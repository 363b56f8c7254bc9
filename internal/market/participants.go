package market

import (
	"slices"
	"unsafe"

	"github.com/remint/remint/internal/protocol"
)

// Role is the way in which an event concerns an account. The numbers are part of the format of Counters.
type Role uint8

// An account that is no party has the union of its other roles.
const (
	// RoleParty is that of a sender or a counterparty, whatever else it is.
	RoleParty Role = 0
	// RoleEarner is that of an account which a sale paid, such as a creator or the marketplace.
	RoleEarner Role = 1
	// RoleSponsor is that of the account which paid the fee for the senders.
	RoleSponsor Role = 2
	// RoleCount exceeds every Role.
	RoleCount = 4
)

// Participant is an account that an event concerns.
type Participant struct {
	Account uint64
	Role    Role
}

// counterparty is an element of Definition.Counterparties. field is nil if source is a part of the event.
type counterparty struct {
	source string
	field  *Field
}

func resolveCounterparty(source string) counterparty {
	if _, isOfEvent := (counterparty{source: source}).findAccount(&Event{Sponsor: new(protocol.Sponsorship), Outbid: Outbid{IsSet: true}}); isOfEvent {
		return counterparty{source: source}
	}
	return counterparty{field: GetField(source)}
}

// findAccount returns the account that c names in e. The SDK's listCounterparties has the same sources.
func (c counterparty) findAccount(e *Event) (account uint64, found bool) {
	switch {
	case c.field != nil:
		value := Value{c.field, unsafe.Pointer(&e.Operation)}
		return *value.GetInteger(), value.IsEncoded(&e.Operation)
	case c.source == "event.allocated":
		return e.Outcome.Allocated, true
	case c.source == "event.owner":
		return e.Owner, true
	case c.source == "event.seller":
		return e.Sale.Seller, true
	case c.source == "event.buyer":
		return e.Sale.Buyer, true
	case c.source == "event.outbid":
		return e.Outbid.Account, e.Outbid.IsSet
	case c.source == "event.sponsor" && e.Sponsor != nil:
		return e.Sponsor.Account, true
	}
	return 0, false
}

// AppendParticipants adds the accounts that e concerns to participants, which has each account once. It defines the
// histories of accounts for the rules, the index and the Go client.
func (e *Event) AppendParticipants(participants []Participant) []Participant {
	for operation := range e.VisitOperations {
		participants = addParticipant(participants, operation.Account, RoleParty)
		for _, source := range GetDefinition(operation.Operation.Kind).counterparties {
			if account, found := source.findAccount(operation); found && operation.Outcome.Reason == protocol.CodeNone {
				participants = addParticipant(participants, account, RoleParty)
			}
		}
		for share := range operation.Sale.visitShares {
			if share.Amount > 0 && !operation.IsEscrow() {
				participants = addParticipant(participants, share.Account, RoleEarner)
			}
		}
	}
	if e.Sponsor != nil {
		participants = addParticipant(participants, e.Sponsor.Account, RoleSponsor)
	}
	return participants
}

func addParticipant(participants []Participant, account uint64, role Role) []Participant {
	switch index := slices.IndexFunc(participants, func(p Participant) bool { return p.Account == account }); {
	case index < 0:
		return append(participants, Participant{account, role})
	case role == RoleParty:
		participants[index].Role = RoleParty
	case participants[index].Role != RoleParty:
		participants[index].Role |= role
	}
	return participants
}

// SelectsRole reports whether f selects the events in which its Account has role.
func (f EventFilter) SelectsRole(role Role) bool {
	return role == RoleParty || f.WithEarnings && role&RoleEarner != 0 || f.WithSponsored && role&RoleSponsor != 0
}

// ConcernsAccount reports whether filter selects e for its Account. Unlike MatchesFilter, it requires an UnknownOperation
// to show that by its envelope.
func (e *Event) ConcernsAccount(filter EventFilter) bool {
	var buffer [4]Participant
	return slices.ContainsFunc(e.AppendParticipants(buffer[:0]), func(p Participant) bool {
		return p.Account == *filter.Account && filter.SelectsRole(p.Role)
	})
}
