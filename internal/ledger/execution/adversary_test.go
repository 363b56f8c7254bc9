package execution_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// adversaryBalance is that of each account. It pays for one listed item, and not for two.
	adversaryBalance, adversaryPrice = 1_000_000, 600_000
	// newDropID is the first ID without a drop.
	newDropID = 1 << 32
)

// adversary builds blocks for a state in which each account has a drop of its own ID, and has listed the first item of that.
type adversary struct {
	*scenario
	entries []state.Entry
	slots   []p.RawTransaction
}

// blockPattern adds the transactions of the repetition with index.
type blockPattern func(a *adversary, index uint64)

// adversaryStep is an operation and its sender.
type adversaryStep struct {
	sender uint64
	market.Operation
}

func newAdversary(t reporter, work uint64, accountCount int) *adversary {
	parameters := p.GetDefaultParameters()
	parameters.Work = 0
	b := newChainBuilder(t, parameters, accountCount)
	for account := range uint64(accountCount) {
		b.addTransaction(account, client.CreateDrop(account, client.DropTerms{Supply: 2, Price: adversaryPrice}))
		b.addTransaction(account, client.MintItem(account, account))
		b.addTransaction(account, client.ListItem(account, 0, adversaryPrice))
	}
	a := &adversary{scenario: b.scenario}
	for key, value := range b.ledger.Values {
		a.entries = append(a.entries, state.Entry{Key: key, Leaf: state.Leaf{Value: value}})
	}
	slices.SortFunc(a.entries, func(left, right state.Entry) int { return bytes.Compare(left.Key[:], right.Key[:]) })
	a.committee.Parameters.Work = work
	return a
}

func (a *adversary) buildState() *state.Trie {
	trie := state.NewTrie()
	trie.Update(slices.Clone(a.entries))
	return trie
}

// buildBlock repeats pattern until the block has about slotCount slots. No batch separates a transaction from its padding.
func (a *adversary) buildBlock(pattern blockPattern, slotCount int) testBlock {
	a.slots = nil
	for index := uint64(0); len(a.slots) < slotCount; index++ {
		pattern(a, index)
	}
	return makeBlock(1, p.MaxBatchTransactions, a.slots[:slotCount]).useContentTrees()
}

// addTransaction adds a plain transaction for one step, and otherwise an atomic one. It ignores the steps of a fifth sender.
func (a *adversary) addTransaction(steps ...adversaryStep) {
	transaction := p.Transaction{
		ChainID: a.committee.ChainID, Account: steps[0].sender, PublicKey: keys[0].Public(),
		Nonce: 1<<32 + uint64(len(a.slots)), ExpiryMs: 2 * startTimeMs,
	}
	var raw p.RawTransaction
	if len(steps) == 1 {
		transaction.Payload = steps[0].Encode()
		raw = transaction.Sign(keys[0])
	} else {
		raw = a.signSteps(&transaction, steps)
	}
	var declared contract.DeclaredTransaction
	declared.ParseRaw(market.Application{}, a.committee.ChainID, raw)
	slots := append(p.AppendWithPadding(nil, raw), make([]p.RawTransaction, declared.CountCostPadding(&a.committee.Parameters))...)
	if len(raw) > p.MaxTransactionBytes {
		slots = make([]p.RawTransaction, 1)
	}
	if freeCount := p.MaxBatchTransactions - len(a.slots)%p.MaxBatchTransactions; len(slots) > freeCount {
		a.slots = append(a.slots, make([]p.RawTransaction, freeCount)...)
	}
	a.slots = append(a.slots, slots...)
}

func (a *adversary) signSteps(transaction *p.Transaction, steps []adversaryStep) p.RawTransaction {
	atomic := new(p.Atomic)
	for _, step := range steps {
		partyIndex := slices.IndexFunc(atomic.Parties, func(party p.Party) bool { return party.Account == step.sender })
		if partyIndex < 0 {
			if partyIndex = len(atomic.Parties); partyIndex == p.MaxAtomicParties {
				continue
			}
			signatures := []p.KeySignature{{Key: p.MakeAccountKey(keys[0].Public())}}
			atomic.Parties = append(atomic.Parties, p.Party{Account: step.sender, Nonce: transaction.Nonce, Signatures: signatures})
		}
		atomic.Steps = append(atomic.Steps, p.Step{PartyIndex: partyIndex, Payload: step.Encode()})
	}
	transaction.Atomic = atomic
	signature := keys[0].Sign(transaction.MakeSenderStatement())
	for index := range atomic.Parties {
		atomic.Parties[index].Signatures[0].Signature = signature
	}
	return wire.Encode(transaction)
}

// patternGenes describes a blockPattern: each element is a transaction, of which it holds the count of copies, the count of
// steps, and the choices for each step.
type patternGenes [6][2 + 4*stepGeneCount]uint8

const stepGeneCount = 24

func drawGenes(random *rand.Rand) (genes patternGenes) {
	for index := range genes {
		for offset := range genes[index] {
			genes[index][offset] = uint8(random.Uint32())
		}
	}
	return genes
}

// mutate returns g with a few other choices, or with one transaction in the place of another.
func (g patternGenes) mutate(random *rand.Rand) patternGenes {
	for range 1 + random.IntN(12) {
		g[random.IntN(len(g))][random.IntN(len(g[0]))>>(2*random.IntN(2))] = uint8(random.Uint32())
	}
	if random.IntN(8) == 0 {
		g[random.IntN(len(g))] = g[random.IntN(len(g))]
	}
	return g
}

func (g *patternGenes) addTransactions(a *adversary, index uint64) {
	for transactionIndex, genes := range g {
		steps := make([]adversaryStep, []int{1, 1, 1, 2, 3, 4}[genes[1]%6])
		copyCount := []uint64{0, 1, 1, 1, 2, 16, 64}[genes[0]%7]
		for copyIndex := range max(copyCount, uint64(max(1-transactionIndex, 0))) {
			for stepIndex := range steps {
				steps[stepIndex] = decodeStep(genes[2+stepIndex*stepGeneCount:][:stepGeneCount], index, copyIndex)
				steps[stepIndex].sender %= uint64(a.accountCount)
			}
			a.addTransaction(steps...)
		}
	}
}

// decodeStep returns an operation of any kind. Each of its IDs is fixed, or advances with the repetition or the copy.
func decodeStep(genes []uint8, index, copyIndex uint64) (step adversaryStep) {
	geneIndex := 0
	choose := func(options ...uint64) uint64 {
		geneIndex++
		return options[int(genes[geneIndex%len(genes)])%len(options)]
	}
	chooseID := func() uint64 { return choose(0, 1, 2*index+2, 2*index+3, 2*index+4, 2*index+5, 64*index+copyIndex) }
	kinds := market.ListOperationKinds()
	step.sender, step.Kind = chooseID(), kinds[int(genes[0])%len(kinds)]
	optionMask := choose(0, 0, uint64(genes[len(genes)-1])<<8|uint64(genes[len(genes)-2]), math.MaxUint64)
	market.SelectFields(&step.Operation, func(string) bool { optionMask >>= 1; return optionMask&1 == 1 })
	if step.HasPack {
		step.Odds = []market.Odds{{Weight: 1}}
	}
	for _, value := range market.ListValues(&step.Operation) {
		switch target := value.GetInteger(); {
		case value.Type == market.TypeReference:
			step.Reference = fmt.Sprint(chooseID())
		case value.Type == market.TypeKey:
			step.Key = p.MakeAccountKey(keys[choose(0, 1)].Public())
		case value.Type == market.TypePublicKey:
			step.PublicKey = keys[choose(0, 1)].Public()
		case target == nil:
		case value.Type == market.TypeAccount:
			*target = chooseID()
		case value.Type == market.TypeDrop || value.Name == "set":
			*target = chooseID() + choose(0, 0, newDropID)
		case value.Type == market.TypeTime:
			*target = choose(0, startTimeMs+3_600_000)
		case value.Type == market.TypeSerial:
			*target = choose(0, 0, 0, 1)
		default:
			*target = choose(0, 1, 2, adversaryPrice, adversaryPrice+index, adversaryPrice-index, 64*index+copyIndex+1)
		}
	}
	return step
}
