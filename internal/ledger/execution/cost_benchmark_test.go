package execution_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/crypto/passkey"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/wire"
)

const costIssuer = 1

// operationCost is that of one transaction, which pays feeCount fees and takes slotCount slots. The times are CPU times.
type operationCost struct {
	name                           string
	executeTime, verifyTime        time.Duration
	dataBytes, feeCount, slotCount int
}

// costScript sends every operation and envelope. Each block has one kind, from laneCount lanes that share no account and no drop.
type costScript struct {
	testing.TB
	committee                          *p.Committee
	trie                               *state.Trie
	parent                             p.ResultHeader
	accountCount, laneCount, firstLane uint64
	timeMs, nonce                      uint64
	costs                              []operationCost
	sentKinds                          map[market.OperationKind]bool
}

// costLane holds the accounts and the drop IDs of one lane, which are far apart in the trie.
type costLane struct {
	owner, buyer, index uint64
	script              *costScript
}

func (l costLane) getAccount(index uint64) uint64 {
	return 2 + (l.index*16+index)*2_654_435_761%(l.script.accountCount-2)
}

func (l costLane) getDrop(index uint64) uint64 { return (1 + l.index*64 + index) * 0x9e3779b97f4a7c15 }

func (l costLane) makeKey(index byte) *eddsa.PrivateKey {
	return eddsa.NewPrivateKey(sha256.Sum256(fmt.Appendf(nil, "%d/%d", l.index, index)))
}

func (l costLane) makeAccountKey(index byte) p.AccountKey {
	return p.MakeAccountKey(l.makeKey(index).Public())
}

func (l costLane) makePasskey(index byte) *passkey.SoftwareAuthenticator {
	return passkey.NewSoftwareAuthenticator(l.makeKey(index).Seed())
}

func (s *costScript) makeTransaction(account uint64, operation market.Operation) *p.Transaction {
	s.nonce++
	s.sentKinds[operation.Kind] = true
	return &p.Transaction{
		ChainID: s.committee.ChainID, Account: account, PublicKey: keys[0].Public(), Nonce: s.nonce, HasExpiringNonce: true,
		ExpiryMs: s.timeMs + 300_000, Payload: operation.Encode(),
	}
}

// signSteps returns an atomic transaction of account with the signatures of passkeys, or of its first key if there are none.
func (s *costScript) signSteps(account uint64, passkeys []*passkey.SoftwareAuthenticator, steps ...market.Operation) p.RawTransaction {
	transaction, signatures := s.makeTransaction(account, steps[0]), make([]p.KeySignature, max(len(passkeys), 1))
	signatures[0].Key = p.MakeAccountKey(keys[0].Public())
	for index, authenticator := range passkeys {
		signatures[index].Key = p.AccountKey(authenticator.Public())
	}
	transaction.Payload, transaction.Atomic = nil, &p.Atomic{Parties: []p.Party{{Account: account, Nonce: s.nonce, Signatures: signatures}}}
	for _, step := range steps {
		transaction.Atomic.Steps = append(transaction.Atomic.Steps, p.Step{Payload: step.Encode()})
	}
	statement := transaction.MakeSenderStatement()
	signatures[0].Signature = keys[0].Sign(statement)
	for index, authenticator := range passkeys {
		signatures[index].Assertion = authenticator.SignChallenge(sha256.Sum256(statement))
	}
	return wire.Encode(transaction)
}

// measureBlock executes and verifies a block with the result of sign for each lane. It records the cost unless name is empty.
func (s *costScript) measureBlock(name string, expected p.Code, sign func(costLane) p.RawTransaction) {
	var slots []p.RawTransaction
	var declared contract.DeclaredTransaction
	for index := s.firstLane; index < s.firstLane+s.laneCount; index++ {
		lane := costLane{index: index, script: s}
		lane.owner, lane.buyer = lane.getAccount(0), lane.getAccount(1)
		raw := sign(lane)
		declared.ParseRaw(market.Application{}, s.committee.ChainID, raw)
		slots = append(p.AppendWithPadding(slots, raw), make([]p.RawTransaction, declared.CountCostPadding(&s.committee.Parameters))...)
	}
	next := makeBlock(s.parent.Height+1, benchmarkBatchSize, slots).useContentTrees()
	s.timeMs += 100
	next.block.Header.TimeMs = s.timeMs
	startTime := resources.GetCPUTime()
	output := execution.ExecuteBlock(market.Application{}, s.committee, s.trie, &s.parent, next.block, nil, next.batches)
	executedTime, result, dataBytes := resources.GetCPUTime(), &output.Executed.Result, 0
	for index := range result.Chunks {
		_, err := execution.VerifyChunk(market.Application{}, s.committee, &result.Header, &result.Chunks[index], output.ChunkData[index])
		require.NoError(s, err)
		dataBytes += len(output.ChunkData[index])
	}
	if count := time.Duration(s.laneCount); name != "" {
		s.costs = append(s.costs, operationCost{
			name, (executedTime - startTime) / count, (resources.GetCPUTime() - executedTime) / count,
			dataBytes / int(count), declared.CountOperations(), len(slots) / int(count),
		})
	}
	for _, effects := range output.Executed.Effects {
		for index, raw := range p.ListTransactions(effects.Batches) {
			code := effects.Outcomes[index].Reason
			require.True(s, raw.IsPadding() || code == expected, "%s: code=%d, expected %d", name, code, expected)
		}
	}
	s.parent = result.Header
}

// measureOperation is measureBlock for a plain transaction. The name is that of its operation, followed by variant.
func (s *costScript) measureOperation(variant string, expected p.Code, makeOperation func(costLane) (sender uint64, _ market.Operation)) {
	_, sample := makeOperation(costLane{index: s.firstLane, script: s})
	s.measureBlock(strings.TrimSpace(sample.Kind.String()+" "+variant), expected, func(l costLane) p.RawTransaction {
		return s.makeTransaction(makeOperation(l)).Sign(keys[0])
	})
}

func (s *costScript) sendAsOwner(variant string, makeOperation func(costLane) market.Operation) {
	s.measureOperation(variant, p.CodeNone, func(l costLane) (uint64, market.Operation) { return l.owner, makeOperation(l) })
}

func (s *costScript) sendAsBuyer(variant string, makeOperation func(costLane) market.Operation) {
	s.measureOperation(variant, p.CodeNone, func(l costLane) (uint64, market.Operation) { return l.buyer, makeOperation(l) })
}

func (s *costScript) readValues(keys []state.Key) (values [][]byte) {
	for _, key := range keys {
		values = append(values, s.trie.Get(key).Value)
	}
	return values
}

// sendPurchases begins with the plain purchase that is the unit of all ratios.
func (s *costScript) sendPurchases() {
	terms := client.DropTerms{Supply: math.MaxUint32, Price: 1}
	s.sendAsOwner("", func(l costLane) market.Operation { return client.CreateDrop(l.getDrop(0), terms) })
	busyDrop := costLane{index: s.firstLane}.getDrop(0)
	s.sendAsBuyer("of one drop", func(costLane) market.Operation { return client.BuyDrop(busyDrop, 1) })
	slices.Reverse(s.costs)
	makePurchase := func(l costLane) market.Operation { return client.BuyDrop(l.getDrop(0), 1) }
	s.sendAsBuyer("", makePurchase)
	s.measureOperation("that fails", market.CodeOverMaxPrice, func(l costLane) (uint64, market.Operation) { return l.buyer, client.BuyDrop(l.getDrop(0), 0) })
	s.measureBlock("sponsored", p.CodeNone, func(l costLane) p.RawTransaction {
		transaction := s.makeTransaction(l.buyer, makePurchase(l))
		transaction.SignAsSponsor(l.owner, keys[0])
		return transaction.Sign(keys[0])
	})
	s.measureBlock("cart of 16", p.CodeNone, func(l costLane) p.RawTransaction {
		return s.signSteps(l.buyer, nil, slices.Repeat([]market.Operation{makePurchase(l)}, p.MaxAtomicSteps)...)
	})
	s.measureBlock("cart of 16 that fails", market.CodeUnknownDrop, func(l costLane) p.RawTransaction {
		return s.signSteps(l.buyer, nil, append(slices.Repeat([]market.Operation{makePurchase(l)}, p.MaxAtomicSteps-1), client.BuyDrop(l.getDrop(63), 1))...)
	})
	for index := range byte(p.MaxPartyKeys) {
		s.sendAsBuyer(fmt.Sprint(index), func(l costLane) market.Operation { return client.AddKey(p.AccountKey(l.makePasskey(index).Public())) })
	}
	for _, count := range []byte{1, p.MaxPartyKeys} {
		s.measureBlock(fmt.Sprintf("passkeys: %d", count), p.CodeNone, func(l costLane) p.RawTransaction {
			passkeys := make([]*passkey.SoftwareAuthenticator, count)
			for index := range count {
				passkeys[index] = l.makePasskey(index)
			}
			return s.signSteps(l.buyer, passkeys, makePurchase(l))
		})
	}
	for _, makeChange := range []func(uint64) market.Operation{client.PauseDrop, client.ResumeDrop, client.EndDrop} {
		s.sendAsOwner("", func(l costLane) market.Operation { return makeChange(l.getDrop(0)) })
	}
}

// sendTrades uses drops with the most metadata and payees.
func (s *costScript) sendTrades() {
	endTimeMs := s.timeMs + 60_000
	s.sendAsOwner("with all terms", func(l costLane) market.Operation {
		o := client.CreateDrop(l.getDrop(1), client.DropTerms{Supply: 9, RoyaltyBps: 5000, StartTimeMs: endTimeMs, Metadata: strings.Repeat("m", market.MaxMetadataBytes)})
		o.HasAuthority, o.Authority, o.HasPresalePrice, o.HasSet, o.Set = true, l.owner, true, true, l.getDrop(1)
		for index := range uint64(market.MaxRoyaltyPayees) {
			o.RoyaltyPayees = append(o.RoyaltyPayees, market.RoyaltyPayee{Account: l.getAccount(2 + index), Bps: p.MaxBps / market.MaxRoyaltyPayees})
		}
		return o
	})
	const payees = "with 8 payees"
	s.sendAsOwner("", func(l costLane) market.Operation { return client.MintItem(l.getDrop(1), l.owner) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.AllowBuyer(l.getDrop(1), l.buyer) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.BuyPresale(l.getDrop(1), 1, nil, true) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.DisallowBuyer(l.getDrop(1), l.buyer) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.ListItem(l.getDrop(1), 1, 100) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.CancelListing(l.getDrop(1), 1) })
	s.sendAsOwner("again", func(l costLane) market.Operation { return client.ListItem(l.getDrop(1), 0, 100) })
	s.sendAsBuyer(payees, func(l costLane) market.Operation { return client.BuyItem(l.getDrop(1), 0, 100).WithAcceptedTerms() })
	for offer := range uint64(2) {
		s.sendAsOwner(fmt.Sprint(offer), func(l costLane) market.Operation {
			return client.MakeOffer(offer, l.getDrop(1), 100, endTimeMs, nil, true)
		})
	}
	s.sendAsBuyer(payees, func(l costLane) market.Operation { return client.AcceptOffer(l.owner, 0, l.getDrop(1), 0, 1) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.CancelOffer(l.owner, 1) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.CreateAuction(l.getDrop(1), 0, 1, endTimeMs, 0) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.PlaceBid(l.getDrop(1), 0, 100, endTimeMs, true) })
	s.timeMs = endTimeMs
	s.measureOperation(payees, p.CodeNone, func(l costLane) (uint64, market.Operation) {
		return l.getAccount(10), client.SettleAuction(l.getDrop(1), 0)
	})
	s.sendAsOwner("", func(l costLane) market.Operation { return client.FreezeItem(l.getDrop(1), 0) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.UnfreezeItem(l.getDrop(1), 0) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.ForceTransfer(l.getDrop(1), 0, l.owner) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.TransferItem(l.getDrop(1), 0, l.buyer) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.BurnItem(l.getDrop(1), 0) })
}

func (s *costScript) sendRaffles() {
	endTimeMs := s.timeMs + 60_000
	s.sendAsOwner("", func(l costLane) market.Operation {
		return client.CreateRaffle(l.getDrop(2), client.DropTerms{Supply: 1, Price: 1}, endTimeMs)
	})
	for entry := range 2 {
		s.sendAsBuyer(fmt.Sprint(entry), func(l costLane) market.Operation { return client.EnterRaffle(l.getDrop(2), 1) })
	}
	s.timeMs = endTimeMs
	s.sendAsOwner("", func(l costLane) market.Operation { return client.CloseRaffle(l.getDrop(2)) })
	seal := droptraffic.SealResult(s.committee, &s.parent)
	forged := seal
	forged.Header.StateRoot[0]++ // Only a pairing rejects it.
	s.measureOperation("that fails", market.CodeWrongSeal, func(l costLane) (uint64, market.Operation) { return l.owner, client.DrawRaffle(l.getDrop(2), &forged) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.DrawRaffle(l.getDrop(2), &seal) })
	for loserOffset := range uint64(2) {
		s.sendAsOwner("", func(l costLane) market.Operation {
			raffle, err := market.DecodeRaffle(s.readValues(market.ListRaffleKeys(l.getDrop(2))))
			require.NoError(s, err)
			winner, _ := raffle.FindWinner(0)
			return client.SettleEntry(l.getDrop(2), raffle, winner^loserOffset)
		})
	}
}

// sendPacks uses the most slots and editions.
func (s *costScript) sendPacks() {
	odds := make([]client.Odds, market.MaxPackSlots)
	for slot := range odds {
		odds[slot] = client.Odds{Slot: uint64(slot), Weight: 1}
	}
	for edition := range uint64(market.MaxPackEditions) {
		s.measureBlock(map[bool]string{true: "create_drop of the last edition"}[edition == market.MaxPackEditions-1], p.CodeNone, func(l costLane) p.RawTransaction {
			return s.makeTransaction(l.owner, client.CreateEdition(l.getDrop(4+edition), client.DropTerms{Supply: 99}, l.getDrop(3), odds...)).Sign(keys[0])
		})
	}
	s.sendAsOwner("of packs", func(l costLane) market.Operation {
		return client.WithSlots(client.CreateDrop(l.getDrop(3), client.DropTerms{Supply: 1}), market.MaxPackSlots)
	})
	s.sendAsBuyer("of packs", func(l costLane) market.Operation { return client.BuyDrop(l.getDrop(3), 0) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.OpenPack(l.getDrop(3), 0) })
	seal := droptraffic.SealResult(s.committee, &s.parent)
	forged := seal
	forged.Header.StateRoot[0]++
	s.measureOperation("that fails", market.CodeWrongSeal, func(l costLane) (uint64, market.Operation) { return l.buyer, client.RevealPacks(l.getDrop(3), &forged) })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.RevealPacks(l.getDrop(3), &seal) })
	s.sendAsOwner("", func(l costLane) market.Operation {
		round, err := market.DecodeRound(s.readValues(market.ListRoundKeys(l.getDrop(3), seal.Header.Height)))
		require.NoError(s, err)
		record := market.Opening{Account: l.getAccount(1), Height: seal.Header.Height}
		return client.DeliverPack(&client.Opening{Drop: l.getDrop(3), Opening: record, Contents: round.FindContents(0)})
	})
}

func (s *costScript) sendAccountOperations() {
	sendAsIssuer := func(makeOperation func(_ costLane, reference string) market.Operation) {
		s.measureOperation("", p.CodeNone, func(l costLane) (uint64, market.Operation) { return costIssuer, makeOperation(l, fmt.Sprint(s.nonce)) })
	}
	sendAsIssuer(func(l costLane, reference string) market.Operation { return client.Issue(l.buyer, 1, reference) })
	sendAsIssuer(func(_ costLane, reference string) market.Operation { return client.Redeem(1, reference) })
	sendAsIssuer(func(l costLane, reference string) market.Operation { return client.HoldFunds(l.buyer, 1, reference) })
	sendAsIssuer(func(l costLane, reference string) market.Operation {
		return client.ReleaseFunds(l.buyer, l.owner, 1, reference)
	})
	sendWithKey := func(keyIndex byte, makeOperation func(costLane) market.Operation) {
		s.measureBlock(makeOperation(costLane{}).Kind.String(), p.CodeNone, func(l costLane) p.RawTransaction {
			return s.makeTransaction(l.owner, makeOperation(l)).Sign(l.makeKey(keyIndex))
		})
	}
	s.sendAsOwner("", func(l costLane) market.Operation { return client.Transfer(l.buyer, 1) })
	s.sendAsOwner("", func(costLane) market.Operation { return client.Revoke() })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.CreateAccount(l.makeKey(10).Public()) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.OpenAccount(l.makeAccountKey(11)) })
	s.sendAsOwner("", func(l costLane) market.Operation { return client.AddKey(l.makeAccountKey(12)) })
	sendWithKey(12, func(l costLane) market.Operation { return client.LinkKey(l.makeAccountKey(12)) })
	s.sendAsOwner("", func(l costLane) market.Operation {
		return market.KeyLimits{Kinds: []market.OperationKind{market.ListItem}, DailyLimit: 9}.MakeOperation(l.makeAccountKey(13))
	})
	s.sendAsOwner("", func(l costLane) market.Operation { return client.RemoveKey(l.makeAccountKey(13)) })
	const delayMs = 7 * 24 * 3600 * 1000
	s.sendAsOwner("", func(l costLane) market.Operation {
		return market.Operation{Kind: market.SetRecovery, Key: l.makeAccountKey(14), DelayMs: delayMs}
	})
	sendWithKey(14, func(costLane) market.Operation { return client.StartRecovery() })
	s.sendAsOwner("", func(costLane) market.Operation { return client.CancelRecovery() })
	s.sendAsBuyer("", func(l costLane) market.Operation { return client.RotateKey(l.makeKey(15).Public()) })
	s.sendAsOwner("", func(costLane) market.Operation { return client.SetThreshold(2) })
	sendWithKey(14, func(costLane) market.Operation { return client.StartRecovery() })
	s.timeMs += delayMs
	sendWithKey(14, func(l costLane) market.Operation { return client.FinishRecovery(l.makeAccountKey(16)) })
}

func newCostScript(tb testing.TB, work, accountCount, laneCount uint64) *costScript {
	parameters := p.GetDefaultParameters()
	parameters.Work, parameters.Issuer, parameters.IssuerMayHold = work, p.MakeOptionalAccount(costIssuer), true
	s := &costScript{
		TB: tb, committee: newCommittee(parameters), trie: buildGenesis(tb, int(accountCount), 1_000_000),
		accountCount: accountCount, laneCount: laneCount, timeMs: startTimeMs, sentKinds: map[market.OperationKind]bool{},
	}
	s.committee.SealKey = droptraffic.NewCommittee().SealKey
	return s
}

// measureCosts runs the script on unused lanes.
func (s *costScript) measureCosts() []operationCost {
	s.costs = nil
	s.sendPurchases()
	s.sendTrades()
	s.sendRaffles()
	s.sendPacks()
	s.sendAccountOperations()
	s.firstLane += s.laneCount
	return s.costs
}

// A new operation must join the script, so that BenchmarkOperationCosts covers it.
func TestEveryOperationHasBoundedChunkData(t *testing.T) {
	const maxRatio = 8
	s := newCostScript(t, 0, 100_000, 64)
	costs := s.measureCosts()
	for _, cost := range costs {
		require.LessOrEqual(t, cost.dataBytes, maxRatio*costs[0].dataBytes*cost.slotCount, cost.name)
	}
	for _, kind := range market.ListOperationKinds() {
		require.True(t, s.sentKinds[kind], "the script lacks %s", kind)
	}
}

// BenchmarkOperationCosts prints the least cost of each transaction over all iterations, and its ratios to a purchase for each
// slot. Run it with -cpu 1.
func BenchmarkOperationCosts(b *testing.B) {
	for _, work := range []uint64{1000, p.GetDefaultParameters().Work} {
		b.Run(fmt.Sprintf("work=%d", work), func(b *testing.B) { printOperationCosts(b, work) })
	}
}

func printOperationCosts(b *testing.B, work uint64) {
	s := newCostScript(b, work, benchmarkAccountCount, 128)
	costs := s.measureCosts()
	for b.Loop() {
		for index, cost := range s.measureCosts() {
			least := &costs[index]
			least.executeTime, least.verifyTime, least.dataBytes = min(least.executeTime, cost.executeTime), min(least.verifyTime, cost.verifyTime), cost.dataBytes
		}
	}
	for _, cost := range costs {
		getRatio := func(value, unit int64) float64 { return float64(value) / float64(unit) / float64(cost.slotCount) }
		fmt.Printf("%-32s fees=%-2d slots=%-2d execute=%4dus (%.2f) verify=%4dus (%.2f) data=%5dB (%.2f)\n", cost.name, cost.feeCount, cost.slotCount,
			cost.executeTime.Microseconds(), getRatio(int64(cost.executeTime), int64(costs[0].executeTime)),
			cost.verifyTime.Microseconds(), getRatio(int64(cost.verifyTime), int64(costs[0].verifyTime)),
			cost.dataBytes, getRatio(int64(cost.dataBytes), int64(costs[0].dataBytes)))
	}
}
