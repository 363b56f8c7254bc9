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

// The failure codes of packs.
const (
	CodePackExists protocol.Code = 22 + iota
	CodeTooManyEditions
	CodeUnknownSlot
	CodeUnfillablePack
	CodeUnknownOpening
	CodeAlreadyDelivered
	CodeWrongContents
	CodePackTermsRequired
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

// The failure codes of locked items, offers and auctions.
const (
	CodeItemFrozen protocol.Code = 39 + iota
	CodeInAuction
	CodeOfferExists
	CodeUnknownOffer
	CodeOfferExpired
	CodeUnderMinPrice
	CodeNotBuyer
	CodeWrongItem
	CodeUnknownAuction
	CodeBidTooLow
	CodeAuctionClosed
)

// Further failure codes of auctions.
const (
	CodeAuctionOpen protocol.Code = 67 + iota
	CodeAuctionReplaced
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
	CodeAwardsPending
)

// The failure codes of a drop's terms and of holds.
const (
	CodeTermsNotAccepted protocol.Code = 73 + iota
	CodeUnderMinRoyalty
	CodeSaleOnly
	CodeNotAuthority
	CodeNotFrozen
	CodeNoPresale
	CodePresaleEnded
	CodeNotAllowed
	CodeHoldsDisabled
	CodeOverHeldAmount
	CodeSetFull
)

// failures holds the name of each failure code, and what a user of the wallet should do about it.
var failures = [...]struct{ name, advice string }{
	CodeUnknownRecipient:  {"unknown_recipient", "an account that the command names, such as --to, does not exist; check it with `remint get account ID`"},
	CodeInsufficientFunds: {"insufficient_funds", "check the balance with `remint get account ID`, and fund it with `remint wallet transfer`"},
	CodeInvalidArgument:   {"invalid_argument", "use an --amount of at least 1 and a --reference that is not empty"},
	CodeDropExists:        {"drop_exists", "choose another --drop"},
	CodeUnknownDrop:       {"unknown_drop", "check --drop and --creator with `remint get drop ID`"},
	CodeNotStarted:        {"not_started", "wait for the start time that `remint get drop ID` shows"},
	CodeSoldOut:           {"sold_out", "look for a resale with `remint wallet listings DROP`"},
	CodeOverLimit:         {"over_limit", "this account has reached the drop's limit; look for a resale with `remint wallet listings DROP`"},
	CodeUnknownItem:       {"unknown_item", "check --drop and --serial with `remint get item DROP SERIAL`"},
	CodeNotOwner:          {"not_owner", "see the account's items with `remint wallet items ACCOUNT`"},
	CodeNotListed:         {"not_listed", "see the listed items with `remint wallet listings DROP`"},
	CodeOverMaxPrice:      {"over_max_price", "see the price with `remint get drop ID` or `remint get item DROP SERIAL`, and raise --max-price if you accept it"},
	CodePackExists:        {"pack_exists", "create every edition before the drop that --pack names"},
	CodeTooManyEditions:   {"too_many_editions", "a pack has at most 32 editions, and fewer if their IDs, supplies and weights are all large"},
	CodeUnknownSlot:       {"unknown_slot", "an edition has odds in a slot that the pack lacks: slots count from 0, so raise --slots"},
	CodeUnfillablePack: {"unfillable_pack", "add editions with `remint wallet create-drop --pack`, or lower --supply: the editions of " +
		"each slot, without the largest, must cover every slot that can draw one of them in all packs"},
	CodePackTermsRequired:  {"pack_terms_required", "an edition limits its owners, so the pack needs --authority, --sale-only or --min-royalty too"},
	CodeUnknownOpening:     {"unknown_opening", "check --opening with `remint get opening DROP INDEX`"},
	CodeAlreadyDelivered:   {"already_delivered", "see the contents with `remint get opening DROP INDEX`"},
	CodeWrongContents:      {"wrong_contents", "let `remint wallet deliver-packs --opening INDEX` compute the contents"},
	CodeAccountExists:      {"account_exists", "this key has an account already, which `remint get key PUBLIC_KEY` shows"},
	CodeKeyExists:          {"key_exists", "the account has this key already; see `remint get keys ACCOUNT`"},
	CodeTooManyKeys:        {"too_many_keys", "remove a key with `remint wallet remove-key`"},
	CodeUnknownKey:         {"unknown_key", "see the account's keys with `remint get keys ACCOUNT`"},
	CodeKeyInUse:           {"key_in_use", "sign with another key of the account, because a key cannot remove itself"},
	CodeNoRecovery:         {"no_recovery", "no recovery is pending, so there is nothing to cancel"},
	CodeTooFewKeys:         {"too_few_keys", "add a key with `remint wallet add-key`, or choose a lower threshold"},
	CodePrimaryKeyRequired: {"primary_key_required", "sign with the first key that `remint get keys ACCOUNT` lists"},
	CodeLateRevocation: {"late_revocation", "the nonce cannot be used again, and `remint wallet history ACCOUNT` shows " +
		"the transaction that used it first"},

	CodeItemFrozen:      {"item_frozen", "ask the authority that `remint get drop ID` shows to unfreeze the item"},
	CodeInAuction:       {"in_auction", "see `remint get auction DROP SERIAL`, and send `remint wallet settle-auction` once that has ended"},
	CodeOfferExists:     {"offer_exists", "choose another --offer, or withdraw that one with `remint wallet cancel-offer`"},
	CodeUnknownOffer:    {"unknown_offer", "the offer was accepted, canceled or never made; see the current ones with `remint wallet offers DROP`"},
	CodeOfferExpired:    {"offer_expired", "see the current offers with `remint wallet offers DROP`"},
	CodeUnderMinPrice:   {"under_min_price", "see the price with `remint get offer BUYER OFFER`, and lower --min-price if you accept it"},
	CodeNotBuyer:        {"not_buyer", "sign as --buyer, or wait for the end time that `remint get offer BUYER OFFER` shows"},
	CodeWrongItem:       {"wrong_item", "compare --drop and --serial with `remint get offer BUYER OFFER`"},
	CodeUnknownAuction:  {"unknown_auction", "the auction was settled or never created; `remint get item DROP SERIAL` shows the owner"},
	CodeBidTooLow:       {"bid_too_low", "raise --amount to the min_bid that `remint get auction DROP SERIAL` shows"},
	CodeAuctionClosed:   {"auction_closed", "the auction can only be settled now, with `remint wallet settle-auction`"},
	CodeAuctionOpen:     {"auction_open", "wait for the end time that `remint get auction DROP SERIAL` shows"},
	CodeAuctionReplaced: {"auction_replaced", "--end-time-ms names an earlier auction of the item; see the terms and the scheduled_end_ms of the current one with `remint get auction DROP SERIAL`"},

	CodeNotCreator:       {"not_creator", "sign as the creator that `remint get drop ID` shows"},
	CodeDropPaused:       {"drop_paused", "wait until the creator resumes the drop"},
	CodeDropEnded:        {"drop_ended", "the drop was ended or has expired; `remint wallet settle-raffle` refunds the entries of a raffle"},
	CodeCosignerRequired: {"cosigner_required", "go through the drop's storefront, or sign with the cosigner that `remint get drop ID` shows as --sponsor-key"},
	CodeWrongDropKind:    {"wrong_drop_kind", "use `remint wallet enter-raffle` for a raffle, and `remint wallet buy-drop` for a sale; an edition is only in packs, and never changes"},
	CodeRaffleOpen:       {"raffle_open", "wait for the end time that `remint get raffle DROP` shows"},
	CodeRaffleClosed:     {"raffle_closed", "the raffle can only be settled now, with `remint wallet settle-raffle`"},
	CodeAlreadyDrawn:     {"already_drawn", "see the result with `remint wallet winners DROP`"},
	CodeWrongSeal:        {"wrong_seal", "use the seal of the close_height that `remint get raffle DROP` shows"},
	CodeNotDrawn:         {"not_drawn", "draw and settle it with `remint wallet settle-raffle`"},
	CodeUnknownEntry:     {"unknown_entry", "check --entry with `remint get entry DROP INDEX`"},
	CodeAlreadySettled:   {"already_settled", "see the result with `remint get entry DROP INDEX`"},
	CodeWrongSettlement:  {"wrong_settlement", "let `remint wallet settle-raffle --entry INDEX` compute the result"},
	CodeTermsNotAccepted: {"terms_not_accepted", "read the terms that `remint get drop ID` shows, and add --accept-terms if you accept them"},
	CodeUnderMinRoyalty:  {"under_min_royalty", "use a price of at least 1 and at least the min_royalty that `remint get drop ID` shows"},
	CodeSaleOnly:         {"sale_only", "sell the item with `remint wallet list-item`, or add the drop's creator or authority as --sponsor-key"},
	CodeNotAuthority:     {"not_authority", "sign as the authority that `remint get drop ID` shows; a drop without one cannot gain one"},
	CodeNotFrozen:        {"not_frozen", "the item is not frozen, so there is nothing to undo"},
	CodeNoPresale:        {"no_presale", "the drop has no presale; use `remint wallet buy-drop`"},
	CodePresaleEnded:     {"presale_ended", "the public sale has begun; use `remint wallet buy-drop`"},
	CodeNotAllowed:       {"not_allowed", "the account is not on the allow list; wait for the start time that `remint get drop ID` shows"},
	CodeHoldsDisabled:    {"holds_disabled", "the network does not let its issuer hold funds; see `remint membership show`"},
	CodeSetFull:          {"set_full", "a set has at most 100 drops; choose another --set"},
	CodeOverHeldAmount:   {"over_held_amount", "compare --amount with what `remint get hold ACCOUNT` shows"},
	CodeNotIssuer:        {"not_issuer", "sign as the issuer that `remint membership show` prints"},
	CodeReferenceUsed:    {"reference_used", "this transaction moved no funds; see the earlier one with `remint get payment REFERENCE`"},
	CodeSupplyOutOfRange: {"supply_out_of_range", "compare --amount with the supply that `remint get funds` shows"},
	CodeAwardsPending:    {"awards_pending", "give the winners their items with `remint wallet settle-raffle`"},
}

// GetCodeName is protocol.Code.String with the names of the failure codes.
func GetCodeName(code protocol.Code) string {
	if int(code) < len(failures) && failures[code].name != "" {
		return failures[code].name
	}
	return code.String()
}

// GetAdvice returns what a user of the wallet should do after an operation of kind got code, or "" if the marketplace
// has no advice.
func GetAdvice(kind OperationKind, code protocol.Code) string {
	if advice := GetDefinition(kind).Advice[code]; advice != "" || int(code) >= len(failures) {
		return advice
	}
	return failures[code].advice
}
