package ceremony

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// The protocol admits values beyond these bounds, but an operator who types one has almost certainly erred. A ledger
// that an excessive work or interval has stopped cannot seal the change that would correct it.
const (
	maxWork            = 1_000_000
	maxBlockIntervalMs = 10_000
	minSecurityBits    = 16
	maxLaunchDelay     = 365 * 24 * time.Hour
)

// checkParameters returns an error for an implausible value of next that differs from its value in current.
func checkParameters(next, current *protocol.Parameters) error {
	switch {
	case next.Work != current.Work && next.Work > maxWork:
		return fmt.Errorf("work=%d, expected at most %d SHA-256 iterations per transaction: no chunk "+
			"would finish in time",
			next.Work, maxWork)
	case next.BlockIntervalMs != current.BlockIntervalMs && next.BlockIntervalMs > maxBlockIntervalMs:
		return fmt.Errorf("block_interval_ms=%d, expected at most %d milliseconds: clients would find every seal stale",
			next.BlockIntervalMs, maxBlockIntervalMs)
	case next.SecurityBits != current.SecurityBits && next.SecurityBits < minSecurityBits:
		return fmt.Errorf("security_bits=%d, expected at least %d: a wrong chunk would pass with probability 2^-%[1]d",
			next.SecurityBits, minSecurityBits)
	}
	return nil
}

// checkMistakes returns an error for a value of a new ceremony that is valid, but implausible at the time now.
func (t *Terms) checkMistakes(now time.Time) error {
	if t.TimeMs > uint64(now.Add(maxLaunchDelay).UnixMilli()) {
		return fmt.Errorf("time=%s is over a year ahead, and no block can precede it",
			time.UnixMilli(int64(t.TimeMs)).UTC().Format(time.RFC3339))
	}
	return checkParameters(&t.Parameters, new(protocol.GetDefaultParameters()))
}

// NamedAccount is an account that a change gives a role.
type NamedAccount struct {
	ID uint64
	// Role names the field in errors.
	Role string
}

// ListUnprovenAccounts returns the new issuer and payout accounts of change that are not in the genesis. The caller
// checks that they exist, because whoever creates an absent one gets its role.
func ListUnprovenAccounts(committee *protocol.Committee, change *protocol.Change) (accounts []NamedAccount) {
	next := change.Parameters
	if next != nil && next.Issuer.IsSet && next.Issuer != committee.Parameters.Issuer {
		accounts = append(accounts, NamedAccount{next.Issuer.ID, "issuer"})
	}
	for _, id := range slices.Compact(slices.Sorted(maps.Values(change.PayoutAccounts))) {
		accounts = append(accounts, NamedAccount{id, "payout account"})
	}
	return slices.DeleteFunc(accounts, func(account NamedAccount) bool { return account.ID < committee.AccountCount })
}
