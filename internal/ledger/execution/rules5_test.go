package execution_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// testParty is the account with its index in a transaction.
type testParty struct {
	signers    []*eddsa.PrivateKey
	operations []market.Operation
}

func signParties(chainID p.ChainID, nonce uint64, parties []testParty) []p.RawTransaction {
	return signEnvelope(&p.Transaction{ChainID: chainID, Nonce: nonce, ExpiryMs: 2 * startTimeMs}, parties)
}

// signEnvelope completes transaction with parties, which all have its nonce.
func signEnvelope(transaction *p.Transaction, parties []testParty) []p.RawTransaction {
	body, nonce := new(p.Atomic), transaction.Nonce
	for index, party := range parties {
		body.Parties = append(body.Parties, p.Party{Account: uint64(index), Nonce: nonce, Signatures: make([]p.KeySignature, len(party.signers))})
		for offset, signer := range party.signers {
			body.Parties[index].Signatures[offset].Key = p.MakeAccountKey(signer.Public())
		}
		for _, operation := range party.operations {
			body.Steps = append(body.Steps, p.Step{PartyIndex: index, Payload: operation.Encode()})
		}
	}
	transaction.Atomic = body
	statement := transaction.MakeSenderStatement()
	for index, party := range parties {
		for offset, signer := range party.signers {
			body.Parties[index].Signatures[offset].Signature = signer.Sign(statement)
		}
	}
	return p.AppendWithPadding(nil, wire.Encode(transaction))
}

// Each case is a sequence of transactions, of which all but the last succeed. Sealed heights keep the outcome of their rules.
func TestRules5CorrectsOutcomesAndRules4KeepsThem(t *testing.T) {
	primary, further, third := keys[0], keys[1], eddsa.NewPrivateKey([32]byte{3})
	furtherKey, thirdKey := p.MakeAccountKey(further.Public()), p.MakeAccountKey(third.Public())
	sign := func(operation market.Operation, signers ...*eddsa.PrivateKey) []testParty {
		return []testParty{{signers, []market.Operation{operation}}}
	}
	pay := func(amount uint64) market.Operation {
		return market.Operation{Kind: market.Transfer, To: 1, Amount: amount}
	}
	limitKey := func(dailyLimit uint64) []testParty {
		limits := market.KeyLimits{Kinds: market.OperationKinds{market.Transfer, market.BuyDrop}, DailyLimit: dailyLimit}
		return sign(limits.MakeOperation(furtherKey), primary)
	}
	addFurther, addThird := sign(market.Operation{Kind: market.AddKey, Key: furtherKey}, primary), sign(market.Operation{Kind: market.AddKey, Key: thirdKey}, primary)
	setThreshold := market.Operation{Kind: market.SetThreshold, Threshold: 2}
	createDrop := sign(market.Operation{Kind: market.CreateDrop, Drop: 9, Supply: 1}, primary)
	buyAtAnyPrice := market.Operation{Kind: market.BuyDrop, Drop: 9, HasMaxPrice: true, MaxPrice: math.MaxUint64}
	for name, testCase := range map[string]struct {
		transactions   [][]testParty
		rules4, rules5 p.Code
	}{
		"second signer removes itself": {
			[][]testParty{addFurther, addThird, sign(setThreshold, primary), sign(market.Operation{Kind: market.RemoveKey, Key: thirdKey}, further, third)},
			p.CodeNone, market.CodeKeyInUse,
		},
		"primary key signs a threshold second": {
			[][]testParty{addFurther, sign(setThreshold, further, primary)}, market.CodePrimaryKeyRequired, p.CodeNone,
		},
		"second signer links itself": {
			[][]testParty{addFurther, sign(market.Operation{Kind: market.LinkKey, Key: furtherKey}, primary, further)},
			market.CodeInvalidArgument, p.CodeNone,
		},
		"two signers rotate a key": {
			[][]testParty{addFurther, sign(market.Operation{Kind: market.RotateKey, PublicKey: third.Public()}, primary, further)},
			p.CodeNone, market.CodeInvalidArgument,
		},
		"rotation to bytes that are no point": {
			[][]testParty{sign(market.Operation{Kind: market.RotateKey, PublicKey: contract.NoPrimaryKey}, primary)},
			p.CodeNone, market.CodeInvalidArgument,
		},
		"daily limit replaces no limit": {
			[][]testParty{limitKey(contract.NoDailyLimit), sign(pay(40), further), limitKey(30), sign(pay(20), further)},
			p.CodeNone, p.CodeOverKeyLimit,
		},
		"spending without a limit does not wrap": {
			[][]testParty{createDrop, limitKey(contract.NoDailyLimit), sign(buyAtAnyPrice, further), limitKey(30), sign(pay(1), further)},
			p.CodeNone, p.CodeOverKeyLimit,
		},
		"revocation follows an operation of its party": {
			[][]testParty{{{keys[:1], []market.Operation{pay(1), {Kind: market.Revoke}}}}}, market.CodeLateRevocation, p.CodeNone,
		},
		"later party has the earlier skip code": {
			[][]testParty{sign(pay(99), primary), {sign(pay(0), primary)[0], sign(pay(0), further)[0]}}, p.CodeCannotPayFee, p.CodeWrongKey,
		},
	} {
		for rules, expected := range map[p.RulesVersion]p.Code{p.Rules4: testCase.rules4, p.Rules5: testCase.rules5} {
			s := newAtomicScenario(100, 16, 4)
			s.committee.Parameters.RulesVersion = rules
			c, code := newCluster(t, s, 1, 1), p.CodeNone
			for index, parties := range testCase.transactions {
				require.Equal(t, p.CodeNone, code, "%s: transaction %d under rules %d", name, index-1, rules)
				output := c.executeBlock(t, makeBlock(uint64(index+1), 16, signParties(s.committee.ChainID, uint64(index), parties)))
				result := &output.Executed.Result
				_, err := execution.VerifyChunk(market.Application{}, s.committee, &result.Header, &result.Chunks[0], output.ChunkData[0])
				require.NoError(t, err, name)
				code = output.Executed.Effects[0].Outcomes[0].Reason
			}
			require.Equal(t, expected, code, "%s under rules %d", name, rules)
		}
	}
}

// executeAt executes and verifies transactions, which fit in one chunk, and returns their outcomes.
func (c *cluster) executeAt(t *testing.T, committee *p.Committee, height, timeMs uint64, transactions []p.RawTransaction) []p.Outcome {
	next := makeBlock(height, 16, transactions)
	next.block.Header.TimeMs = timeMs
	output := c.executeBlock(t, next)
	result := &output.Executed.Result
	_, err := execution.VerifyChunk(market.Application{}, committee, &result.Header, &result.Chunks[0], output.ChunkData[0])
	require.NoError(t, err)
	return output.Executed.Effects[0].Outcomes
}

func TestRevocationOfAnEvictedDraftIsLateFromRules5(t *testing.T) {
	const draftNonce, laterTimeMs = 7, startTimeMs + 2*contract.NonceRetentionMs
	payer := testParty{keys[:1], []market.Operation{{Kind: market.Transfer}}}
	for rules, expected := range map[p.RulesVersion]p.Code{p.Rules4: p.CodeNone, p.Rules5: market.CodeLateRevocation} {
		s := newAtomicScenario(100, 16, 4)
		s.committee.Parameters.RulesVersion = rules
		c, height := newCluster(t, s, 1, 1), uint64(0)
		executeDraft := func(nonce, timeMs uint64) {
			height++
			draft := &p.Transaction{ChainID: s.committee.ChainID, Nonce: nonce, ExpiryMs: timeMs + 1000, HasExpiringNonce: true}
			require.Equal(t, p.CodeNone, c.executeAt(t, s.committee, height, timeMs, signEnvelope(draft, []testParty{payer, payer}))[0].Reason)
		}
		revokeNonce := func(account, nonce uint64) p.Code {
			height++
			revocation := p.Transaction{
				ChainID: s.committee.ChainID, Account: account, Nonce: nonce, ExpiryMs: math.MaxUint64,
				Payload: market.Operation{Kind: market.Revoke}.Encode(),
			}
			return c.executeAt(t, s.committee, height, laterTimeMs, []p.RawTransaction{revocation.Sign(keys[0])})[0].Reason
		}
		executeDraft(draftNonce, startTimeMs)
		executeDraft(contract.NoncesPerWord, laterTimeMs)
		for account := range uint64(2) {
			require.Equal(t, expected, revokeNonce(account, draftNonce), "rules %d", rules)
			require.Equal(t, p.CodeNone, revokeNonce(account, draftNonce+1))
		}
	}
}

func TestAccountsOfOneKeyAreListedWithoutCongestion(t *testing.T) {
	const creationCount = 12
	s := newAtomicScenario(100, 16, 4)
	s.committee.Parameters.RulesVersion = p.Rules5
	creation := market.Operation{Kind: market.CreateAccount, PublicKey: keys[1].Public()}
	// The first transaction fails after its creation, and so must leave no element.
	failing := testParty{keys[:1], []market.Operation{creation, {Kind: market.Transfer, Amount: math.MaxUint64}}}
	transactions := signParties(s.committee.ChainID, 0, []testParty{failing})
	creator := testParty{keys[:1], slices.Repeat([]market.Operation{creation}, creationCount/2)}
	for nonce := range uint64(2) {
		transactions = append(transactions, signParties(s.committee.ChainID, 1+nonce, []testParty{creator})...)
	}
	reference, next := s.newReference(t), makeBlock(1, 16, transactions)
	output := newCluster(t, s, 1, 1).executeBlock(t, next)
	reference.checkOutput(t, next, output)
	key := p.MakeAccountKey(creation.PublicKey)
	require.EqualValues(t, creationCount, contract.GetCounter(reference.ledger.Values[market.MakeKeyHolderKey(key, 0)]))
	for index := range uint64(creationCount) {
		holder, _, err := contract.DecodeListElement(reference.ledger.Values[market.MakeKeyHolderKey(key, index)], index)
		require.NoError(t, err)
		require.Equal(t, uint64(s.accountCount)+index, holder)
	}
}

// create_account declares the link for protocol.Rules6, which must not change a depth under earlier rules.
func TestCreationAfterTheLinkOfItsKeyIsNotCongested(t *testing.T) {
	for _, rules := range []p.RulesVersion{p.Rules5, p.Rules6} {
		s := newAtomicScenario(100, 16, 1)
		s.committee.Parameters.RulesVersion = rules
		key, transactions := p.MakeAccountKey(keys[1].Public()), []p.RawTransaction(nil)
		creation := market.Operation{Kind: market.CreateAccount, PublicKey: keys[1].Public()}
		for nonce, operation := range []market.Operation{{Kind: market.OpenAccount, Key: key}, creation, creation} {
			transaction := p.Transaction{ChainID: s.committee.ChainID, Nonce: uint64(nonce), ExpiryMs: math.MaxUint64, Payload: operation.Encode()}
			transactions = append(transactions, transaction.Sign(keys[0]))
		}
		reference, next := s.newReference(t), makeBlock(1, 16, transactions)
		output := newCluster(t, s, 1, 1).executeBlock(t, next)
		reference.checkOutput(t, next, output)
		require.Zero(t, countCongested(output))
		require.EqualValues(t, s.accountCount, contract.GetCounter(reference.ledger.Values[market.MakeKeyLinkKey(key)]))
	}
}
