package client

import "github.com/remint/remint/internal/market"

// OperationKind is the type of Operation.Kind. Its String method returns the operation's name.
type OperationKind = market.OperationKind

// The kinds of operation. KindAtomic occurs only in an Event or a SponsorshipRequest, which then has Steps.
const (
	KindTransfer       = market.Transfer
	KindCreateAccount  = market.CreateAccount
	KindRotateKey      = market.RotateKey
	KindCreateDrop     = market.CreateDrop
	KindBuyDrop        = market.BuyDrop
	KindListItem       = market.ListItem
	KindCancelListing  = market.CancelListing
	KindBuyItem        = market.BuyItem
	KindTransferItem   = market.TransferItem
	KindOpenAccount    = market.OpenAccount
	KindLinkKey        = market.LinkKey
	KindAddKey         = market.AddKey
	KindRemoveKey      = market.RemoveKey
	KindSetRecovery    = market.SetRecovery
	KindStartRecovery  = market.StartRecovery
	KindCancelRecovery = market.CancelRecovery
	KindFinishRecovery = market.FinishRecovery
	KindPauseDrop      = market.PauseDrop
	KindResumeDrop     = market.ResumeDrop
	KindEndDrop        = market.EndDrop
	KindCreateRaffle   = market.CreateRaffle
	KindEnterRaffle    = market.EnterRaffle
	KindCloseRaffle    = market.CloseRaffle
	KindDrawRaffle     = market.DrawRaffle
	KindAwardEntry     = market.AwardEntry
	KindRefundEntry    = market.RefundEntry
	KindIssue          = market.Issue
	KindRedeem         = market.Redeem
	KindAddLimitedKey  = market.AddLimitedKey
	KindSetThreshold   = market.SetThreshold
	KindRevoke         = market.Revoke
	KindAtomic         = market.Atomic
)
