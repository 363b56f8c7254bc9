package history

import "math"

// Payout divides the fee pool into NodeCount shares, of which each element of Accounts gets one.
type Payout struct {
	NodeCount uint64   `json:"node_count"`
	Accounts  []uint64 `json:"accounts"`
}

func (m *model) payOperators(payout *Payout) {
	share := m.feePool / max(payout.NodeCount, uint64(len(payout.Accounts)), 1)
	for _, account := range payout.Accounts {
		if m.hasAccount(account) {
			m.feePool -= share
			m.balances[account] += share
		}
	}
}

// changeSupply executes an issue or a redemption.
func (m *model) changeSupply(record *Record) string {
	isIssue := record.Op == "issue"
	switch {
	case !record.isSignedBy(record.Issuer) || isIssue && record.Account != record.Issuer.Value:
		return "not_issuer"
	case record.Amount == 0 || record.Reference == "":
		return "invalid_argument"
	case m.references[record.Reference]:
		return "reference_used"
	case isIssue && !m.hasAccount(record.To):
		return "unknown_recipient"
	case isIssue && record.Amount > math.MaxUint64-m.supply:
		return "supply_out_of_range"
	case isIssue:
		m.supply += record.Amount
		m.balances[record.To] += record.Amount
	case m.balances[record.Account] < record.Amount:
		return "insufficient_funds"
	default:
		m.supply -= record.Amount
		m.balances[record.Account] -= record.Amount
	}
	m.references[record.Reference] = true
	return ""
}

// changeHold executes hold_funds or release_funds.
func (m *model) changeHold(record *Record) string {
	isHold, reference := record.Op == "hold_funds", accountKey{record.Account, record.Reference}
	switch {
	case !record.IssuerMayHold && (isHold || record.To != record.Owner):
		return "holds_disabled"
	case record.IssuerMayHold && record.Account != record.Issuer.Value:
		return "not_issuer"
	case record.Amount == 0 || record.Reference == "":
		return "invalid_argument"
	case m.holdReferences[reference]:
		return "reference_used"
	case isHold && !m.hasAccount(record.Owner), !isHold && !m.hasAccount(record.To):
		return "unknown_recipient"
	case isHold && m.balances[record.Owner] < record.Amount:
		return "insufficient_funds"
	case isHold:
		m.depositEscrow(record.Owner, record.Amount)
		m.heldFunds[record.Owner] += record.Amount
	case m.heldFunds[record.Owner] < record.Amount:
		return "over_held_amount"
	default:
		m.refundEscrow(record.To, record.Amount)
		m.heldFunds[record.Owner] -= record.Amount
	}
	m.holdReferences[reference] = true
	return ""
}
