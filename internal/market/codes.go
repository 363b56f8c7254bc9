package market

import "github.com/remint/remint/internal/protocol"

// The failure codes. The numbers are part of the format.
const (
	CodeUnknownRecipient = protocol.FirstFailureCode + iota
	CodeInsufficientFunds
	CodeInvalidArgument
	CodeDropExists
	CodeUnknownDrop
	CodeNotStarted
	CodeSoldOut
	CodeOverLimit
	CodeUnknownItem
	CodeNotOwner
	CodeNotListed
	CodeOverMaxPrice
)

// The failure codes of operations on keys and signatures.
const (
	CodeAccountExists protocol.Code = 30 + iota
	CodeKeyExists
	CodeTooManyKeys
	CodeUnknownKey
	CodeKeyInUse
	CodeNoRecovery
	CodeTooFewKeys
	CodePrimaryKeyRequired
	CodeLateRevocation
)

// The failure codes of restricted drops, raffles and issuance.
const (
	CodeNotCreator protocol.Code = 50 + iota
	CodeDropPaused
	CodeDropEnded
	CodeCosignerRequired
	CodeWrongDropKind
	CodeRaffleOpen
	CodeRaffleClosed
	CodeAlreadyDrawn
	CodeWrongSeal
	CodeNotDrawn
	CodeUnknownEntry
	CodeAlreadySettled
	CodeWrongSettlement
	CodeNotIssuer
	CodeReferenceUsed
	CodeSupplyOutOfRange
)

var failureNames = []string{
	CodeUnknownRecipient: "unknown_recipient", "insufficient_funds", "invalid_argument", "drop_exists", "unknown_drop", "not_started",
	"sold_out", "over_limit", "unknown_item", "not_owner", "not_listed", "over_max_price",
	CodeAccountExists: "account_exists", "key_exists", "too_many_keys", "unknown_key", "key_in_use", "no_recovery",
	"too_few_keys", "primary_key_required", "late_revocation",
	CodeNotCreator: "not_creator", "drop_paused", "drop_ended", "cosigner_required", "wrong_drop_kind", "raffle_open", "raffle_closed",
	"already_drawn", "wrong_seal", "not_drawn", "unknown_entry", "already_settled", "wrong_settlement", "not_issuer",
	"reference_used", "supply_out_of_range",
}

// GetCodeName is protocol.Code.String with the names of the failure codes.
func GetCodeName(code protocol.Code) string {
	if int(code) < len(failureNames) && failureNames[code] != "" {
		return failureNames[code]
	}
	return code.String()
}
