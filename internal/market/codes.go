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

var failureNames = []string{
	"unknown_recipient", "insufficient_funds", "invalid_argument", "drop_exists", "unknown_drop", "not_started",
	"sold_out", "over_limit", "unknown_item", "not_owner", "not_listed", "over_max_price",
}

// GetCodeName is protocol.Code.String with the names of the failure codes.
func GetCodeName(code protocol.Code) string {
	if index := int(code) - int(protocol.FirstFailureCode); index >= 0 && index < len(failureNames) {
		return failureNames[index]
	}
	return code.String()
}
