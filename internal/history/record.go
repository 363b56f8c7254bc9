package history

import (
	"encoding/json"
	"hash/maphash"
	"strconv"
	"strings"
)

const (
	statusOK      = "ok"
	statusFailed  = "failed"
	statusSkipped = "skipped"
)

// Operation is a transaction's or a read's account, operation and arguments. Its JSON form is a
// line of a trace, without the time.
type Operation struct {
	Account     uint64          `json:"account"`
	Op          string          `json:"op"`
	To          uint64          `json:"to,omitempty"`
	Amount      uint64          `json:"amount,omitempty"`
	Drop        uint64          `json:"drop,omitempty"`
	Supply      uint64          `json:"supply,omitempty"`
	Price       uint64          `json:"price,omitempty"`
	Limit       uint64          `json:"limit,omitempty"`
	RoyaltyBps  uint64          `json:"royalty_bps,omitempty"`
	StartTimeMs uint64          `json:"start_time_ms,omitempty"`
	Serial      uint64          `json:"serial,omitempty"`
	MaxPrice    OptionalInteger `json:"max_price,omitzero"`
	Creator     OptionalInteger `json:"creator,omitzero"`
}

// OptionalInteger is a field whose absence differs from 0.
type OptionalInteger struct {
	Value uint64
	IsSet bool
}

// MarshalJSON implements json.Marshaler.
func (o OptionalInteger) MarshalJSON() ([]byte, error) { return json.Marshal(o.Value) }

// UnmarshalJSON implements json.Unmarshaler.
func (o *OptionalInteger) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, o.markSet()) }

func (o *OptionalInteger) markSet() *uint64 {
	o.IsSet = true
	return &o.Value
}

// Outcome is the part of a transaction's record on which a history and an export must agree.
type Outcome struct {
	Operation
	Height uint64 `json:"height"`
	ID     string `json:"id"`
	Nonce  uint64 `json:"nonce"`
	Status string `json:"status"`
	Code   string `json:"code"`
}

// Record is one line of an export or a history.
type Record struct {
	Outcome
	// TimeMs is the block's time, or 0 if the export has none.
	TimeMs uint64 `json:"time_ms,omitempty"`
	// RulesVersion is 0 if it and Fee are those of the genesis.
	RulesVersion uint64 `json:"rules_version,omitempty"`
	Fee          uint64 `json:"fee,omitempty"`
	// NonceExpiryMs is the expiry of a transaction with an expiring nonce, or 0.
	NonceExpiryMs uint64 `json:"nonce_expiry_ms,omitempty"`
	// PublicKey is not part of Outcome, because a trace may omit it.
	PublicKey string `json:"public_key,omitempty"`
	// AtMs and CompletedMs are on the clock of one history.
	AtMs        float64 `json:"at_ms,omitempty"`
	CompletedMs float64 `json:"completed_ms,omitempty"`
	// Value is nil unless the record is an answered read.
	Value json.RawMessage `json:"value,omitempty"`

	idDigest      digest
	outcomeDigest uint64
}

// digest stands for a transaction ID in large sets. Its seeds are random, so no input can be chosen to collide.
type digest [2]uint64

var digestSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// IsRead reports whether o is a read and not a transaction.
func (o *Operation) IsRead() bool { return strings.HasPrefix(o.Op, "get_") }

// IsExecuted reports whether the transaction consumed its nonce.
func (o *Outcome) IsExecuted() bool { return o.Status == statusOK || o.Status == statusFailed }

// parse sets the zero record r from line. The strings of r may share line's memory.
func (r *Record) parse(line string) error {
	if !r.parseCompact(line) {
		*r = Record{}
		if err := json.Unmarshal([]byte(line), r); err != nil {
			return err
		}
	}
	r.idDigest = digest{maphash.String(digestSeeds[0], r.ID), maphash.String(digestSeeds[1], r.ID)}
	r.outcomeDigest = maphash.Comparable(digestSeeds[0], r.Outcome)
	return nil
}

// parseCompact parses a flat object without white space or escapes, and does not allocate. It
// returns false for any other line.
func (r *Record) parseCompact(line string) bool {
	rest, isValid := strings.CutPrefix(line, "{")
	for isValid {
		var name, value string
		if name, rest, isValid = cutString(rest); !isValid || !strings.HasPrefix(rest, ":") {
			return false
		}
		if rest = rest[1:]; strings.HasPrefix(rest, `"`) {
			value, rest, isValid = cutString(rest)
			isValid = isValid && r.setString(name, value)
		} else {
			end := 0
			for end < len(rest) && rest[end] != ',' && rest[end] != '}' {
				end++
			}
			isValid, rest = r.setNumber(name, rest[:end]), rest[end:]
		}
		if !isValid || rest == "}" {
			return isValid
		}
		rest, isValid = strings.CutPrefix(rest, ",")
	}
	return false
}

// cutString splits text after a leading JSON string of printable ASCII without escapes.
func cutString(text string) (value, rest string, isValid bool) {
	if !strings.HasPrefix(text, `"`) {
		return "", "", false
	}
	for index := 1; index < len(text) && text[index] >= ' ' && text[index] <= '~' && text[index] != '\\'; index++ {
		if text[index] == '"' {
			return text[1:index], text[index+1:], true
		}
	}
	return "", "", false
}

func (r *Record) setString(name, value string) bool {
	switch name {
	case "id":
		r.ID = value
	case "op":
		r.Op = value
	case "status":
		r.Status = value
	case "code":
		r.Code = value
	case "public_key":
		r.PublicKey = value
	default:
		return name == "metadata"
	}
	return true
}

func (r *Record) setNumber(name, text string) bool {
	whole, fraction, hasFraction := strings.Cut(text, ".")
	number, err := strconv.ParseUint(whole, 10, 64)
	if err != nil || (whole[0] == '0' && len(whole) > 1) {
		return text == "null" && name == "code"
	}
	if hasFraction && (fraction == "" || strings.Trim(fraction, "0123456789") != "") {
		return false
	}
	switch name {
	case "at_ms":
		r.AtMs, err = strconv.ParseFloat(text, 64)
	case "completed_ms":
		r.CompletedMs, err = strconv.ParseFloat(text, 64)
	case "copies", "index", "expiry_ms":
	default:
		field := r.findIntegerField(name)
		if field == nil || hasFraction {
			return false
		}
		*field = number
	}
	return err == nil
}

func (r *Record) findIntegerField(name string) *uint64 {
	switch name {
	case "height":
		return &r.Height
	case "time_ms":
		return &r.TimeMs
	case "account":
		return &r.Account
	case "nonce":
		return &r.Nonce
	case "to":
		return &r.To
	case "amount":
		return &r.Amount
	case "drop":
		return &r.Drop
	case "supply":
		return &r.Supply
	case "price":
		return &r.Price
	case "limit":
		return &r.Limit
	case "royalty_bps":
		return &r.RoyaltyBps
	case "start_time_ms":
		return &r.StartTimeMs
	case "serial":
		return &r.Serial
	case "max_price":
		return r.MaxPrice.markSet()
	case "creator":
		return r.Creator.markSet()
	case "rules_version":
		return &r.RulesVersion
	case "nonce_expiry_ms":
		return &r.NonceExpiryMs
	case "fee":
		return &r.Fee
	}
	return nil
}
