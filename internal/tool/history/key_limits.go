package history

import (
	"math"
	"slices"
)

const (
	maxThreshold = 4
	dayMs        = 86_400_000
)

// permissionBits holds the bit of each action that a limited key can be granted.
var permissionBits = map[string]int{
	"freeze_item": 52, "unfreeze_item": 53, "force_transfer": 54, "allow_buyer": 55, "disallow_buyer": 56, "buy_presale": 57,
	"hold_funds": 58, "release_funds": 59,
	"sponsor": 0, "transfer": 1, "create_account": 2, "create_drop": 4, "buy_drop": 5, "list_item": 6,
	"cancel_listing": 7, "buy_item": 8, "transfer_item": 9, "open_account": 20, "create_raffle": 41, "pause_drop": 42,
	"resume_drop": 43, "end_drop": 44, "enter_raffle": 45, "close_raffle": 46, "draw_raffle": 47, "award_entry": 48,
	"refund_entry": 49, "issue": 50, "redeem": 51, "mint_item": 11, "burn_item": 12, "open_pack": 13, "reveal_packs": 14, "deliver_pack": 15,
	"make_offer": 31, "accept_offer": 32, "cancel_offer": 33, "create_auction": 34, "place_bid": 35, "settle_auction": 36,
}

// rules6Actions cannot be granted under earlier rules.
var rules6Actions = []string{
	"freeze_item", "unfreeze_item", "force_transfer", "allow_buyer", "disallow_buyer", "buy_presale", "hold_funds", "release_funds",
	"mint_item", "burn_item", "open_pack", "reveal_packs", "deliver_pack",
	"make_offer", "accept_offer", "cancel_offer", "create_auction", "place_bid", "settle_auction",
}

type keyLimits struct{ permissions, dailyLimit, endTimeMs uint64 }

type spendingKey struct {
	account, day uint64
	key          string
}

func (l keyLimits) permitsAction(action string) bool {
	bit, isGrantable := permissionBits[action]
	return isGrantable && l.permissions>>bit&1 == 1 || action == "revoke" && l.permissions > 1
}

// getSpending returns what a success of o counts towards a daily limit.
func (o *Operation) getSpending() uint64 {
	switch {
	case o.Op == "buy_drop" && !o.MaxPrice.IsSet:
		return math.MaxUint64
	case o.Op == "make_offer":
		return o.Price
	case o.MaxPrice.IsSet:
		return o.MaxPrice.Value
	}
	return o.Amount
}

func (r *Record) getPayerKey() string {
	if r.Sponsor.IsSet {
		return r.SponsorKey
	}
	return r.SignerKey
}

func (m *model) addSpending(account uint64, key string, amount uint64) {
	keys := m.keySets[account]
	// Before rules version 5, the spending of a key without a daily limit does not count.
	if keys == nil || !keys.isLimited(key) || m.rulesVersion < 5 && keys.limited[key].dailyLimit == math.MaxUint64 {
		return
	}
	today := spendingKey{account, m.minTimeMs / dayMs, key}
	m.spending[today] += min(amount, math.MaxUint64-m.spending[today])
}

// sumSpending returns what key of account has spent today if all of operations succeed, or the largest uint64.
func (m *model) sumSpending(account uint64, key string, operations []*Record) uint64 {
	total := m.spending[spendingKey{account, m.minTimeMs / dayMs, key}]
	for _, operation := range operations {
		if operation.getPayer() == account && operation.getPayerKey() == key {
			total += min(m.fee, math.MaxUint64-total)
		}
		if operation.Account == account && operation.SignerKey == key {
			total += min(operation.getSpending(), math.MaxUint64-total)
		}
	}
	return total
}

// findSignerCode returns the code that skips a transaction of operations in which signers do action for account, or "".
// Before rules version 4, an export does not name every signer.
func (m *model) findSignerCode(account uint64, signers []string, action string, operations []*Record) string {
	keys := m.keySets[account]
	if keys == nil || m.rulesVersion < 4 || isRecoveryOperation(action) {
		return ""
	}
	limits, isLimited := keys.limited[signers[0]]
	switch {
	case !isLimited || len(signers) > 1:
		return keys.findOwnerCode(signers)
	case limits.endTimeMs != 0 && m.minTimeMs >= limits.endTimeMs:
		return "key_expired"
	case !limits.permitsAction(action):
		return "key_not_permitted"
	case m.sumSpending(account, signers[0], operations) > limits.dailyLimit:
		return "over_key_limit"
	}
	return ""
}

func (k *keySet) findOwnerCode(signers []string) string {
	switch {
	case slices.ContainsFunc(signers, func(key string) bool { return !k.isOwner(key) }):
		return "wrong_key"
	case uint64(len(signers)) < k.threshold:
		return "too_few_signatures"
	}
	return ""
}

func (k *keySet) isLimited(key string) bool {
	_, isLimited := k.limited[key]
	return isLimited
}

func (k *keySet) addLimitedKey(key string, limits keyLimits, rulesVersion uint64) string {
	unknownBits := limits.permissions
	for action, bit := range permissionBits {
		if rulesVersion >= 6 || !slices.Contains(rules6Actions, action) {
			unknownBits &^= 1 << bit
		}
	}
	switch {
	case !isSecure(key) || limits.permissions == 0 || unknownBits != 0:
		return "invalid_argument"
	case k.isLimited(key):
	case k.hasRole(key):
		return "key_exists"
	case len(k.limited) == maxAddedKeys:
		return "too_many_keys"
	case k.limited == nil:
		k.limited = map[string]keyLimits{}
	}
	k.limited[key] = limits
	return ""
}

func (k *keySet) setThreshold(signerKeys []string, threshold, rulesVersion uint64) string {
	owners := k.added
	if k.primary != "" {
		owners = append(slices.Clone(owners), k.primary)
	}
	var ed25519Count uint64
	for _, key := range owners {
		if !isPasskey(key) {
			ed25519Count++
		}
	}
	switch {
	case threshold < 1 || threshold > maxThreshold:
		return "invalid_argument"
	case threshold == 1:
		k.threshold = 0
	case k.primary != "" && !slices.Contains(signerKeys, k.primary):
		return "primary_key_required"
	case len(owners) > maxAddedKeys:
		return "too_many_keys"
	case uint64(len(owners)) < threshold, rulesVersion >= 5 && threshold >= ed25519Count+2 && uint64(len(signerKeys)) < threshold:
		return "too_few_keys"
	default:
		k.primary, k.added, k.threshold = "", owners, threshold
	}
	return ""
}
