package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
)

// Payout is an account's part of one division of the fee pool.
type Payout struct {
	// Epoch began with the payout, before the first transaction of Height.
	Epoch  uint64 `json:"epoch"`
	Height uint64 `json:"height"`
	TimeMs uint64 `json:"time_ms"`
	Amount uint64 `json:"amount"`
}

// DerivePayout returns what the write of the fee pool in proof paid account, if that existed. Amount is 0 if the
// write divided no pool, or did so in a later epoch than that of committee.
func DerivePayout(committee *protocol.Committee, account uint64, proof *protocol.ValueProof) Payout {
	if proof.NextWrite == nil {
		return Payout{}
	}
	before := contract.DecodeFeePool(proof.NextWrite.Write.Old.Value)
	after := contract.DecodeFeePool(proof.NextWrite.Write.Value)
	if after.Epoch <= before.Epoch || after.Epoch > committee.Epoch {
		return Payout{}
	}
	payout := Payout{Epoch: after.Epoch, Height: proof.Seal.Header.Height, TimeMs: proof.Seal.Header.TimeMs}
	division := committee.ComputePayout(before.Epoch)
	for _, recipient := range division.Accounts {
		if recipient == account {
			payout.Amount += division.ComputeShare(before.Balance)
		}
	}
	return payout
}
