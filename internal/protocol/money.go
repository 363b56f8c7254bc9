package protocol

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/remint/remint/internal/wire"
)

// MaxBps is a whole amount in basis points.
const MaxBps = 10_000

// Money holds the Parameters of issuance and of the marketplace fee. It is zero before Rules3.
type Money struct {
	// GenesisSupply is the sum of the balances at height 0, or 0 if it is not stated.
	GenesisSupply uint64 `json:"genesis_supply,omitzero,string"`
	// Issuer may create funds, and must sign their destruction.
	Issuer OptionalAccount `json:"issuer,omitzero"`
	// IssuerMayHold lets Issuer take funds from any balance into a hold, and pay them to any account, such as after a
	// chargeback. It is off by default, because every player must then trust the issuer's key with their balance.
	// journal/drop-terms.md has the decision.
	IssuerMayHold bool `json:"issuer_may_hold,omitzero"`
	// MarketplaceFeeBps is the share of each resale that goes to MarketplaceAccount.
	MarketplaceFeeBps  uint64          `json:"marketplace_fee_bps,omitzero"`
	MarketplaceAccount OptionalAccount `json:"marketplace_account,omitzero"`
}

// CodeMoney codes m. Under the name Code it would make Parameters a wire.Coder that omits most fields.
func (m *Money) CodeMoney(c *wire.Codec) {
	wire.Uint(c, &m.GenesisSupply)
	m.codeIssuer(c)
	wire.Uint(c, &m.MarketplaceFeeBps)
	m.MarketplaceAccount.Code(c)
}

// codeIssuer is OptionalAccount.Code with the tag 2 for IssuerMayHold, which keeps the hash of every other genesis.
func (m *Money) codeIssuer(c *wire.Codec) {
	var tag uint8
	if m.IssuerMayHold {
		tag = 2
	} else if m.Issuer.IsSet {
		tag = 1
	}
	if wire.Uint(c, &tag); c.IsDecoding() {
		m.Issuer.IsSet, m.IssuerMayHold = tag > 0, tag > 1
	}
	if tag > 2 {
		c.Reject("issuer has tag=%d, expected at most 2", tag)
	} else if tag > 0 {
		wire.Uint(c, &m.Issuer.ID)
	}
}

func (g *Genesis) validateMoney() error {
	switch p := &g.Parameters; {
	case p.RulesVersion < Rules3 && g.hasMoney():
		return fmt.Errorf("rules_version=%d, expected at least %d for genesis_supply, an issuer, a marketplace fee or payout accounts", p.RulesVersion, Rules3)
	case p.Issuer.IsSet && p.GenesisSupply == 0:
		return errors.New("an issuer needs genesis_supply, the sum of the balances at height 0")
	case p.IssuerMayHold && (!p.Issuer.IsSet || p.RulesVersion < Rules6):
		return fmt.Errorf("issuer_may_hold with issuer=%s and rules_version=%d, expected an issuer and at least version %d", p.Issuer, p.RulesVersion, Rules6)
	case p.MarketplaceFeeBps > MaxBps:
		return fmt.Errorf("marketplace_fee_bps=%d, expected at most %d", p.MarketplaceFeeBps, MaxBps)
	// A resale pays the account without reading it, so it must be known to exist.
	case p.MarketplaceFeeBps > 0 && (!p.MarketplaceAccount.IsSet || p.MarketplaceAccount.ID >= g.AccountCount):
		return fmt.Errorf("marketplace_account=%s, expected one of the %d accounts of the genesis", p.MarketplaceAccount, g.AccountCount)
	}
	return nil
}

func (g *Genesis) hasMoney() bool { return g.Parameters.Money != Money{} || len(g.PayoutAccounts) > 0 }

// OptionalAccount is an account ID, or none if it is the zero value.
type OptionalAccount struct {
	ID    uint64
	IsSet bool
}

// MakeOptionalAccount returns the OptionalAccount that is set to id.
func MakeOptionalAccount(id uint64) OptionalAccount { return OptionalAccount{id, true} }

// GetPointer returns the ID, or nil unless IsSet.
func (a OptionalAccount) GetPointer() *uint64 {
	if !a.IsSet {
		return nil
	}
	return new(a.ID)
}

// Code implements wire.Coder.
func (a *OptionalAccount) Code(c *wire.Codec) {
	if c.Bool(&a.IsSet); a.IsSet {
		wire.Uint(c, &a.ID)
	}
}

func (a OptionalAccount) String() string {
	if !a.IsSet {
		return "none"
	}
	return strconv.FormatUint(a.ID, 10)
}

// Set is the inverse of String. With Type it makes a a command-line flag.
func (a *OptionalAccount) Set(text string) error {
	id, err := strconv.ParseUint(text, 10, 64)
	if err != nil && text != "none" {
		return fmt.Errorf("account %q, expected an unsigned 64-bit integer or none", text)
	}
	*a = OptionalAccount{id, err == nil}
	return nil
}

// Type implements pflag.Value.
func (*OptionalAccount) Type() string { return "account" }

// MarshalJSON implements json.Marshaler for an account that is set.
func (a OptionalAccount) MarshalJSON() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (a *OptionalAccount) UnmarshalJSON(data []byte) error { return a.Set(string(data)) }
