package execution_test

import (
	"runtime"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/keytraffic"
	"github.com/remint/remint/internal/wire"
)

// executeAndVerify executes next on c, compares the result with the reference, and returns the verified outcomes.
func executeAndVerify(t *testing.T, c *cluster, r *reference, next testBlock) []p.Outcome {
	return verifyOutput(t, r, next, c.executeBlock(t, next))
}

// verifyOutput is executeAndVerify for the output of next.
func verifyOutput(t *testing.T, r *reference, next testBlock, output *execution.Output) (outcomes []p.Outcome) {
	r.checkOutput(t, next, output)
	result := &output.Executed.Result
	for index, chunk := range result.Chunks {
		_, err := execution.VerifyChunk(r.getApplication(), r.committee, &result.Header, &chunk,
			output.ChunkData[index])
		require.NoError(t, err, "height=%d chunk=%d", result.Header.Height, index)
		outcomes = append(outcomes, output.Executed.Effects[index].Outcomes...)
	}
	return outcomes
}

func newAtomicScenario(balance uint64, chunkTransactions, congestionLimit int) *scenario {
	return &scenario{accountCount: 2, balance: balance, committee: newCommittee(p.Parameters{
		RulesVersion: p.Rules4, Work: 2, Fee: 1, ChunkTransactions: chunkTransactions, CongestionLimit: congestionLimit,
	})}
}

// signAtomic returns an atomic transaction of account 0, with its padding.
func (s *scenario) signAtomic(nonce uint64, operations ...market.Operation) []p.RawTransaction {
	return s.signInTurns(1, nonce, operations...)
}

// signInTurns is signAtomic for the first partyCount accounts, which send operations in turns.
func (s *scenario) signInTurns(partyCount int, nonce uint64, operations ...market.Operation) []p.RawTransaction {
	var payloads [][]byte
	for _, operation := range operations {
		payloads = append(payloads, operation.Encode())
	}
	return s.signPayloads(partyCount, nonce, payloads...)
}

// signPayloads is signInTurns for the payloads of any application.
func (s *scenario) signPayloads(partyCount int, nonce uint64, payloads ...[]byte) []p.RawTransaction {
	body := new(p.Atomic)
	for account := range uint64(partyCount) {
		signatures := []p.KeySignature{{Key: p.MakeAccountKey(keys[0].Public())}}
		body.Parties = append(body.Parties, p.Party{Account: account, Nonce: nonce, Signatures: signatures})
	}
	for index, payload := range payloads {
		body.Steps = append(body.Steps, p.Step{PartyIndex: index % partyCount, Payload: payload})
	}
	transaction := &p.Transaction{ChainID: s.committee.ChainID, Nonce: nonce, ExpiryMs: 2 * startTimeMs, Atomic: body}
	statement := transaction.MakeSenderStatement()
	for signature := range body.VisitSignatures {
		signature.Signature = keys[0].Sign(statement)
	}
	return p.AppendWithPadding(nil, wire.Encode(transaction))
}

func repeatTransfer(count int) []market.Operation {
	return slices.Repeat([]market.Operation{{Kind: market.Transfer, To: 1, Amount: 1}}, count)
}

func TestAtomicTrafficEqualsSequentialExecutionAndVerifies(t *testing.T) {
	seenCodes := map[p.Code]bool{}
	for seed := range uint64(42) {
		s := newAtomicScenario(100<<(seed%6), 16, 1+int(seed%5))
		s.committee.Parameters.RulesVersion += p.RulesVersion(seed/24 + seed/36)
		generator := keytraffic.NewGenerator(seed, s.committee.ChainID, s.newReference(t).ledger, keys[0])
		c, reference := newCluster(t, s, seed, int(seed%2)), s.newReference(t)
		for height := uint64(1); height <= 16; height++ {
			var padded []p.RawTransaction
			transactions, _ := generator.GenerateChunk(startTimeMs+100*height, 20)
			for _, transaction := range append(transactions, transactions[:3]...) {
				padded = p.AppendWithPadding(padded, transaction)
			}
			next := makeBlock(height, 13, padded)
			if height%2 == 0 {
				next.useContentTrees()
			}
			if seed%3 > 0 {
				c.speculateBlock(next)
				c.world.RunFor(speculationTime)
			}
			for _, outcome := range executeAndVerify(t, c, reference, next) {
				seenCodes[outcome.Reason] = true
			}
		}
	}
	for _, code := range slices.Concat(keytraffic.Rules4Codes, []p.Code{p.CodeMissingPadding}) {
		require.True(t, seenCodes[code], "no seed produced code %s", market.GetCodeName(code))
	}
}

func TestAtomicTransactionOutcomesAndBalances(t *testing.T) {
	s := newAtomicScenario(100, 16, 4)
	listing := market.Operation{Kind: market.ListItem, Price: 1}
	overdraft := market.Operation{Kind: market.Transfer, To: 1, Amount: 96}
	step := contract.CheckTransactions(market.Application{}, s.committee.ChainID, s.signAtomic(0, repeatTransfer(1)...))
	for name, testCase := range map[string]struct {
		transactions []p.RawTransaction
		index        int
		outcome      p.Outcome
		balance      uint64
	}{
		"all succeed": {transactions: s.signAtomic(0, repeatTransfer(16)...), balance: 68},
		"one fails": {
			transactions: s.signAtomic(0, repeatTransfer(1)[0], listing, overdraft, listing),
			outcome:      p.Outcome{Reason: market.CodeInsufficientFunds, Allocated: 2}, balance: 96,
		},
		"missing padding": {
			transactions: s.signAtomic(0, repeatTransfer(3)...)[:2],
			outcome:      p.Outcome{Reason: p.CodeMissingPadding}, balance: 100,
		},
		"chain above the congestion limit": {
			transactions: s.signAtomic(0, listing, listing, listing, listing, listing),
			outcome:      p.Outcome{Reason: p.CodeMalformed}, balance: 100,
		},
		"steps count towards depth": {
			transactions: append(s.signAtomic(0, listing, listing, listing), s.signAtomic(1, listing, listing)...),
			index:        3, outcome: p.Outcome{Reason: p.CodeCongested}, balance: 97,
		},
		"step submitted as a transaction": {
			transactions: append(s.signAtomic(0, repeatTransfer(1)...), step[0].Steps[0].Raw),
			index:        1, outcome: p.Outcome{Reason: p.CodeBadSignature}, balance: 98,
		},
	} {
		t.Run(name, func(t *testing.T) {
			reference := s.newReference(t)
			outcomes := executeAndVerify(t, newCluster(t, s, 1, 1), reference, makeBlock(1, 16, testCase.transactions))
			require.Equal(t, testCase.outcome, outcomes[testCase.index])
			require.Equal(t, testCase.balance, contract.GetCounter(reference.ledger.Values[contract.MakeAccountKey(0)]))
		})
	}
}

func TestChunkNeverExceedsItsOperationLimit(t *testing.T) {
	s := newAtomicScenario(100, 16, 4)
	// The first chunk ends with the first slot of the second transaction.
	for stepCount, expected := range map[int]p.Code{6: p.CodeNone, 7: p.CodeCongested} {
		transactions := append(s.signAtomic(0, repeatTransfer(10)...), s.signAtomic(1, repeatTransfer(stepCount)...)...)
		transactions = append(transactions, make([]p.RawTransaction, 22-len(transactions))...)
		outcomes := executeAndVerify(t, newCluster(t, s, 1, 0), s.newReference(t), makeBlock(1, 10, transactions))
		require.Equal(t, expected, outcomes[10].Reason, "stepCount=%d", stepCount)
	}
}

func TestLimitedSponsorKeyCausesNoRerunAndStopsAtItsLimit(t *testing.T) {
	const sponsor, playerCount, dailyLimit = 0, 1024, 1000
	parameters := p.GetDefaultParameters()
	parameters.Work = 1
	b := newChainBuilder(t, parameters, playerCount+1)
	c, reference := newCluster(t, b.scenario, 1, 0), b.newReference(t)
	limits := market.KeyLimits{CanSponsor: true, DailyLimit: dailyLimit}
	b.addTransaction(sponsor, limits.MakeOperation(p.MakeAccountKey(keys[1].Public())))
	executeAndVerify(t, c, reference, makeBlock(1, 1, b.transactions))
	for player := range uint64(playerCount) {
		b.addSigned(player+1, keys[0], nil, market.Operation{Kind: market.Revoke})
		transaction, err := b.transactions[player+1].DecodeEnvelope()
		require.NoError(t, err)
		transaction.SignAsSponsor(sponsor, keys[1])
		b.transactions[player+1] = transaction.Sign(keys[0])
	}
	next := makeBlock(2, p.MaxBatchTransactions, b.transactions[1:])
	c.speculateBlock(next)
	c.world.RunFor(speculationTime)
	expected := slices.Repeat([]p.Outcome{{Reason: p.CodeSponsorOverLimit}}, playerCount)
	clear(expected[:dailyLimit])
	require.Equal(t, expected, executeAndVerify(t, c, reference, next))
	require.Zero(t, getMetric(t, c.executor.Metrics(), "remint_execution_reruns_total"))
}

// runCounter counts the runs of the marketplace.
type runCounter struct {
	market.Application
	runCount atomic.Int64
}

func (c *runCounter) RunOperation(host contract.Host, transaction *p.Transaction, env contract.Environment) p.Code {
	c.runCount.Add(1)
	return c.Application.RunOperation(host, transaction, env)
}

// Each step needs the payment of the previous one, which no declaration shows.
func TestVerifierRepeatsFewStepsOfAPaymentChain(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	s := newAtomicScenario(1000, p.MaxBatchTransactions, p.MaxBatchTransactions)
	operations := make([]market.Operation, p.MaxAtomicSteps)
	for index := range operations {
		operations[index] = market.Operation{Kind: market.Transfer, To: uint64(1 - index%2), Amount: 1500}
	}
	operations[0].Amount, operations[len(operations)-1].Amount = 750, 750
	var transactions []p.RawTransaction
	for nonce := range uint64(p.MaxBatchTransactions / p.MaxAtomicSteps) {
		transactions = append(transactions, s.signInTurns(2, nonce, operations...)...)
	}
	output := newCluster(t, s, 1, 0).executeBlock(t, makeBlock(1, len(transactions), transactions))
	for index := 0; index < len(transactions); index += p.MaxAtomicSteps {
		require.Zero(t, output.Executed.Effects[0].Outcomes[index], "index=%d", index)
	}
	result, counter := &output.Executed.Result, new(runCounter)
	_, err := execution.VerifyChunk(counter, s.committee, &result.Header, &result.Chunks[0], output.ChunkData[0])
	require.NoError(t, err)
	require.LessOrEqual(t, int(counter.runCount.Load()), len(transactions)+p.MaxAtomicSteps)
}

func TestSwapMustAcceptTheTermsOfItsItem(t *testing.T) {
	const drop, creator, buyer = 1, 0, 1
	s := newAtomicScenario(100, p.MaxBatchTransactions, 4)
	s.committee.Parameters.RulesVersion = p.Rules6
	c, reference, height := newCluster(t, s, 1, 1), s.newReference(t), uint64(0)
	requireOutcome := func(expected p.Code, partyCount int, operations ...market.Operation) {
		height++
		outcomes := executeAndVerify(t, c, reference, makeBlock(height, p.MaxAtomicSteps, s.signInTurns(partyCount, height, operations...)))
		require.Equal(t, p.Outcome{Reason: expected}, outcomes[0], "height=%d", height)
	}
	payment := market.Operation{Kind: market.Transfer, To: creator, Amount: 5}
	requireOutcome(p.CodeNone, 1, market.Operation{Kind: market.CreateDrop, Drop: drop, Supply: 9, HasAuthority: true})
	requireOutcome(p.CodeNone, 1, slices.Repeat([]market.Operation{{Kind: market.MintItem, Drop: drop, To: creator}}, 2)...)
	for _, kind := range []market.OperationKind{market.TransferItem, market.MintItem, market.ForceTransfer} {
		gift := market.Operation{Kind: kind, Drop: drop, To: buyer}
		requireOutcome(market.CodeTermsNotAccepted, 2, gift, payment)
		requireOutcome(p.CodeNone, 2, gift.WithAcceptedTerms(), payment)
	}
	requireOutcome(market.CodeNotOwner, 2, market.Operation{Kind: market.TransferItem, Drop: drop, To: buyer}, payment)
	requireOutcome(p.CodeNone, 1, market.Operation{Kind: market.TransferItem, Drop: drop, Serial: 1, To: buyer}, payment)
	requireOutcome(p.CodeNone, 1, market.Operation{Kind: market.ForceTransfer, Drop: drop, Serial: 1, To: creator}, payment)
	requireOutcome(p.CodeNone, 2, market.Operation{Kind: market.TransferItem, To: buyer}, payment) // Drop 0 has no terms.
	requireOutcome(p.CodeNone, 1, market.Operation{Kind: market.CreateDrop, Drop: drop + 1, Supply: 9})
	requireOutcome(p.CodeNone, 2, market.Operation{Kind: market.MintItem, Drop: drop + 1, To: buyer}, payment)
}
