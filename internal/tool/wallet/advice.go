package wallet

import (
	"cmp"
	"math"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// skipAdvice says what to do after each skip or refusal.
var skipAdvice = map[protocol.Code]string{
	protocol.CodeWrongChain:     "check that --genesis and --gateway belong to the same network",
	protocol.CodeExpired:        "send it again",
	protocol.CodeUnknownAccount: "check --account, or create the account with `remint wallet create-account`",
	protocol.CodeWrongKey:       "use the account's current key file, which `remint get keys ACCOUNT` must list",
	protocol.CodeCannotPayFee:   "fund the account with `remint wallet transfer`",

	protocol.CodeWrongSponsorKey:  "check the sponsor's account and key with `remint get keys ACCOUNT`",
	protocol.CodeSponsorCannotPay: "fund the sponsor with `remint wallet transfer`",
	protocol.CodeRecoveryPending:  "the recovery has started already; `remint get keys ACCOUNT` shows when it is due",
	protocol.CodeRecoveryNotDue:   "run `remint wallet start-recovery`, and wait for the due time that `remint get keys ACCOUNT` shows",

	protocol.CodeKeyExpired:      "extend the key with `remint wallet add-limited-key --end-time-ms`",
	protocol.CodeKeyNotPermitted: "sign with another key; `remint get keys ACCOUNT` shows the permissions of each",
	protocol.CodeOverKeyLimit: "lower --amount, --max-price or --price, wait for the next UTC day, or raise the " +
		"key's --daily-limit",
	protocol.CodeSponsorOverLimit: "wait for the next UTC day, or raise the --daily-limit of the sponsor's key",
	protocol.CodeTooFewSignatures: "add --draft FILE and --signer for each further key, and run " +
		"`remint wallet sign-draft`",
}

func getAdvice(codeName string) string { return getOperationAdvice(0, codeName) }

func getOperationAdvice(kind market.OperationKind, codeName string) (advice string) {
	for code := range protocol.Code(math.MaxUint8) {
		if market.GetCodeName(code) == codeName {
			advice = cmp.Or(market.GetAdvice(kind, code), skipAdvice[code])
		}
	}
	return cmp.Or(advice, "send it again later")
}
