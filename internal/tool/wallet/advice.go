package wallet

import (
	"cmp"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// codeAdvice says what to do after each failure, skip or refusal.
var codeAdvice = map[protocol.Code]string{
	protocol.CodeWrongChain:     "check that --genesis and --gateway belong to the same network",
	protocol.CodeExpired:        "send it again",
	protocol.CodeUnknownAccount: "check --account, or create the account with `remint wallet create-account`",
	protocol.CodeWrongKey:       "use the account's current key file, which `remint get keys ACCOUNT` must list",
	protocol.CodeCannotPayFee:   "fund the account with `remint wallet transfer`",

	protocol.CodeWrongSponsorKey:  "check the sponsor's account and key with `remint get keys ACCOUNT`",
	protocol.CodeSponsorCannotPay: "fund the sponsor with `remint wallet transfer`",
	protocol.CodeRecoveryPending:  "the recovery has started already; `remint get keys ACCOUNT` shows when it is due",
	protocol.CodeRecoveryNotDue:   "run `remint wallet start-recovery`, and wait for the due time that `remint get keys ACCOUNT` shows",
	market.CodeAccountExists:      "this key has an account already, which `remint get key PUBLIC_KEY` shows",
	market.CodeKeyExists:          "the account has this key already; see `remint get keys ACCOUNT`",
	market.CodeTooManyKeys:        "remove a key with `remint wallet remove-key`",
	market.CodeUnknownKey:         "see the account's keys with `remint get keys ACCOUNT`",
	market.CodeKeyInUse:           "sign with another key of the account, because a key cannot remove itself",
	market.CodeNoRecovery:         "no recovery is pending, so there is nothing to cancel",

	protocol.CodeKeyExpired:      "extend the key with `remint wallet add-limited-key --end-time-ms`",
	protocol.CodeKeyNotPermitted: "sign with another key; `remint get keys ACCOUNT` shows the permissions of each",
	protocol.CodeOverKeyLimit: "lower --amount or --max-price, wait for the next UTC day, or raise the " +
		"key's --daily-limit",
	protocol.CodeSponsorOverLimit: "wait for the next UTC day, or raise the --daily-limit of the sponsor's key",
	protocol.CodeTooFewSignatures: "add --draft FILE and --signer for each further key, and run " +
		"`remint wallet sign-draft`",
	market.CodeTooFewKeys:         "add a key with `remint wallet add-key`, or choose a lower threshold",
	market.CodePrimaryKeyRequired: "sign with the first key that `remint get keys ACCOUNT` lists",
	market.CodeLateRevocation: "the nonce cannot be used again, and `remint wallet history ACCOUNT` shows " +
		"the transaction that used it first",

	market.CodeUnknownRecipient:  "check --to or --cosigner with `remint get account ID`",
	market.CodeInsufficientFunds: "check the balance with `remint get account ID`, and fund it with `remint wallet transfer`",
	market.CodeInvalidArgument:   "use an --amount of at least 1 and a --reference that is not empty",
	market.CodeDropExists:        "choose another --drop",
	market.CodeUnknownDrop:       "check --drop and --creator with `remint get drop ID`",
	market.CodeNotStarted:        "wait for the start time that `remint get drop ID` shows",
	market.CodeSoldOut:           "look for a resale with `remint wallet listings DROP`",
	market.CodeOverLimit:         "this account has reached the drop's limit; look for a resale with `remint wallet listings DROP`",
	market.CodeUnknownItem:       "check --drop and --serial with `remint get item DROP SERIAL`",
	market.CodeNotOwner:          "see the account's items with `remint wallet items ACCOUNT`",
	market.CodeNotListed:         "see the current offers with `remint wallet listings DROP`",
	market.CodeOverMaxPrice:      "see the price with `remint get drop ID` or `remint get item DROP SERIAL`, and raise --max-price if you accept it",

	market.CodeNotCreator:       "sign as the creator that `remint get drop ID` shows",
	market.CodeDropPaused:       "wait until the creator resumes the drop",
	market.CodeDropEnded:        "the drop was ended or has expired; `remint wallet settle-raffle` refunds the entries of a raffle",
	market.CodeCosignerRequired: "go through the drop's storefront, or sign with the cosigner that `remint get drop ID` shows as --sponsor-key",
	market.CodeWrongDropKind:    "use `remint wallet enter-raffle` for a raffle, and `remint wallet buy-drop` for any other drop",
	market.CodeRaffleOpen:       "wait for the end time that `remint get raffle DROP` shows",
	market.CodeRaffleClosed:     "the raffle can only be settled now, with `remint wallet settle-raffle`",
	market.CodeAlreadyDrawn:     "see the result with `remint wallet winners DROP`",
	market.CodeWrongSeal:        "use the seal of the close_height that `remint get raffle DROP` shows",
	market.CodeNotDrawn:         "draw and settle it with `remint wallet settle-raffle`",
	market.CodeUnknownEntry:     "check --entry with `remint get entry DROP INDEX`",
	market.CodeAlreadySettled:   "see the result with `remint get entry DROP INDEX`",
	market.CodeWrongSettlement:  "let `remint wallet settle-raffle --entry INDEX` compute the result",
	market.CodeNotIssuer:        "sign as the issuer that `remint membership show` prints",
	market.CodeReferenceUsed:    "this transaction moved no funds; see the earlier one with `remint get payment REFERENCE`",
	market.CodeSupplyOutOfRange: "compare --amount with the supply that `remint get funds` shows",
}

func getAdvice(codeName string) string {
	for code, advice := range codeAdvice {
		if market.GetCodeName(code) == codeName {
			return advice
		}
	}
	return "send it again later"
}

const dropTermsAdvice = "use a --supply of at least 1 and a --royalty-bps of at most 10000"

type operationFailure struct {
	kind     market.OperationKind
	codeName string
}

// operationAdvice overrides codeAdvice for one kind of operation.
var operationAdvice = map[operationFailure]string{
	{market.CreateDrop, "invalid_argument"}:   dropTermsAdvice,
	{market.CreateRaffle, "invalid_argument"}: dropTermsAdvice + ", and a future --end-time-ms in Unix milliseconds, at most 30 days after the start",
	{market.PauseDrop, "wrong_drop_kind"}:     "a raffle cannot be paused; cancel it with `remint wallet end-drop`",
	{market.SetRecovery, "invalid_argument"}:  "use a --delay-ms from 1 to a year",
	{market.Redeem, "not_issuer"}:             "add the issuer that `remint membership show` prints as --sponsor-key, because the signer's funds are destroyed",
}

func getOperationAdvice(kind market.OperationKind, codeName string) string {
	return cmp.Or(operationAdvice[operationFailure{kind, codeName}], getAdvice(codeName))
}
