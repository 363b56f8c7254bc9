package market_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"testing"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/contracttest"
)

type values = map[state.Key][]byte

// The accounts of newLedger.
const creator, seller, buyer, richBuyer, emptyAccount, absentAccount = 0, 1, 2, 3, 4, 5

// The drops of newLedger. All but openDrop cost more than buyer has, and buyer is at their limit.
const openDrop, futureDrop, soldOutDrop, limitedDrop, absentDrop = 1, 2, 3, 4, 5

// The serials of openDrop, all owned by seller.
const unlistedItem, listedItem, expensiveItem, absentItem = 0, 1, 2, 3

const (
	nowMs       = 1000
	richBalance = math.MaxUint64 - 300
	highPrice   = richBalance - 1
)

var (
	accountKey = contract.MakeAccountKey
	itemKey    = market.MakeItemKey
)

func encodeAccount(balance uint64) []byte { return contract.Account{Balance: balance}.Encode() }

func newLedger(t *testing.T) *contracttest.Ledger {
	trie, err := market.BuildGenesisState([]contract.Account{{Balance: 100}, {Balance: 100}, {Balance: 100}, {Balance: richBalance}, {}}, true)
	if err != nil {
		t.Fatal(err)
	}
	ledger := contracttest.NewLedger(market.Application{}, trie, p.Parameters{RulesVersion: p.LatestRules, Work: 3, Fee: 1, CongestionLimit: 4})
	ledger.TimeMs = nowMs
	for id, drop := range map[uint64]market.Drop{
		openDrop:    {Supply: 4, Price: 99, Limit: 2, RoyaltyBps: 2500, StartTimeMs: nowMs},
		futureDrop:  {Supply: 3, Price: 100, Limit: 1, StartTimeMs: nowMs + 1},
		soldOutDrop: {Supply: 3, Price: 100, Limit: 1},
		limitedDrop: {Supply: 4, Price: 100, Limit: 1},
	} {
		ledger.Values[market.MakeDropKey(id)] = drop.Encode()
		ledger.Values[market.MakeMintedKey(id)] = contract.EncodeCounter(3)
		ledger.Values[market.MakePurchasesKey(buyer, id)] = contract.EncodeCounter(1)
	}
	ledger.Values[itemKey(openDrop, unlistedItem)] = market.Item{Owner: seller}.Encode()
	ledger.Values[itemKey(openDrop, listedItem)] = market.Item{Owner: seller, Listed: true, Price: 99}.Encode()
	ledger.Values[itemKey(openDrop, expensiveItem)] = market.Item{Owner: seller, Listed: true, Price: highPrice}.Encode()
	return ledger
}

func makeTransaction(sender uint64, operation market.Operation) *contract.DeclaredTransaction {
	return contract.DeclareTransaction(market.Application{}, p.CheckedTransaction{Transaction: p.Transaction{Account: sender, ExpiryMs: nowMs, Payload: operation.Encode()}})
}

// checkExecution requires outcome, and exactly the nonce, the fee and changes as effects.
func checkExecution(t *testing.T, sender uint64, operation market.Operation, expected p.Outcome, changes values) {
	ledger := newLedger(t)
	expectedValues := maps.Clone(ledger.Values)
	expectedValues[accountKey(sender)] = encodeAccount(contract.GetCounter(ledger.Values[accountKey(sender)]) - 1)
	expectedValues[contract.MakeFeePoolKey()] = contract.EncodeCounter(1)
	expectedValues[contract.MakeNonceKey(sender, 0)] = []byte{1}
	maps.Copy(expectedValues, changes)
	if outcome, _ := ledger.ExecuteTransaction(makeTransaction(sender, operation)); outcome != expected {
		t.Errorf("outcome=%+v, expected %+v", outcome, expected)
	}
	if !maps.EqualFunc(ledger.Values, expectedValues, bytes.Equal) {
		t.Errorf("values=%v, expected %v", ledger.Values, expectedValues)
	}
}

// Each case also meets the conditions of the later codes of its operation, where that is possible.
func TestFailureOrder(t *testing.T) {
	for _, test := range []struct {
		sender    uint64
		operation market.Operation
		expected  p.Code
	}{
		{buyer, market.Operation{Kind: market.Transfer, To: absentAccount, Amount: 100}, market.CodeUnknownRecipient},
		{buyer, market.Operation{Kind: market.Transfer, To: seller, Amount: 100}, market.CodeInsufficientFunds},
		{buyer, market.Operation{Kind: market.Transfer, To: buyer, Amount: 100}, market.CodeInsufficientFunds},
		{richBuyer, market.Operation{Kind: market.Transfer, To: seller, Amount: math.MaxUint64}, market.CodeInsufficientFunds},
		{buyer, market.Operation{Kind: market.CreateDrop, Drop: openDrop}, market.CodeInvalidArgument},
		{buyer, market.Operation{Kind: market.CreateDrop, Drop: openDrop, Supply: 1, RoyaltyBps: 10_001}, market.CodeInvalidArgument},
		{buyer, market.Operation{Kind: market.CreateDrop, Drop: 0, Supply: 1}, market.CodeDropExists},
		{buyer, market.Operation{Kind: market.CreateDrop, Drop: absentDrop, Supply: 1, HasCosigner: true, Cosigner: absentAccount}, market.CodeUnknownRecipient},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: absentDrop}, market.CodeUnknownDrop},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: futureDrop}, market.CodeNotStarted},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: futureDrop, HasMaxPrice: true, HasCreator: true, Creator: seller}, market.CodeUnknownDrop},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: futureDrop, HasMaxPrice: true}, market.CodeNotStarted},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: soldOutDrop, HasMaxPrice: true, MaxPrice: 99}, market.CodeOverMaxPrice},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: soldOutDrop, HasMaxPrice: true, MaxPrice: 100}, market.CodeSoldOut},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: soldOutDrop}, market.CodeSoldOut},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: 0}, market.CodeSoldOut},
		{buyer, market.Operation{Kind: market.BuyDrop, Drop: limitedDrop}, market.CodeOverLimit},
		{creator, market.Operation{Kind: market.BuyDrop, Drop: limitedDrop}, market.CodeInsufficientFunds},
		{buyer, market.Operation{Kind: market.ListItem, Drop: openDrop, Serial: absentItem}, market.CodeUnknownItem},
		{buyer, market.Operation{Kind: market.ListItem, Drop: openDrop, Serial: listedItem}, market.CodeNotOwner},
		{buyer, market.Operation{Kind: market.CancelListing, Drop: absentDrop}, market.CodeUnknownItem},
		{buyer, market.Operation{Kind: market.CancelListing, Drop: openDrop, Serial: unlistedItem}, market.CodeNotOwner},
		{seller, market.Operation{Kind: market.CancelListing, Drop: openDrop, Serial: unlistedItem}, market.CodeNotListed},
		{buyer, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: absentItem}, market.CodeUnknownItem},
		{buyer, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: unlistedItem}, market.CodeNotListed},
		{buyer, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: expensiveItem, MaxPrice: highPrice - 1}, market.CodeOverMaxPrice},
		{seller, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: expensiveItem, MaxPrice: highPrice}, market.CodeInsufficientFunds},
		{buyer, market.Operation{Kind: market.TransferItem, Drop: openDrop, Serial: absentItem, To: absentAccount}, market.CodeUnknownItem},
		{buyer, market.Operation{Kind: market.TransferItem, Drop: openDrop, Serial: listedItem, To: absentAccount}, market.CodeNotOwner},
		{seller, market.Operation{Kind: market.TransferItem, Drop: openDrop, Serial: listedItem, To: absentAccount}, market.CodeUnknownRecipient},
	} {
		t.Run(test.operation.Kind.String()+"/"+test.expected.String(), func(t *testing.T) {
			checkExecution(t, test.sender, test.operation, p.Outcome{Reason: test.expected}, nil)
		})
	}
}

func TestEffects(t *testing.T) {
	newKey := eddsa.PublicKey{9}
	encodeUnlisted := func(owner uint64) []byte { return market.Item{Owner: owner}.Encode() }
	resaleNumberKey, firstResaleKey := contract.MakeKey(0, 0, 3, 0), contract.MakeKey(0, 0, 4, 0)
	encodeResale := func(sender, price uint64) (value []byte) {
		for _, field := range []uint64{sender, seller, price, creator, price / 4, 0, 0, 0, nowMs} {
			value = binary.AppendUvarint(value, field)
		}
		return value
	}
	for name, test := range map[string]struct {
		sender    uint64
		operation market.Operation
		allocated uint64
		changes   values
	}{
		"transfer of the whole balance": {buyer, market.Operation{Kind: market.Transfer, To: seller, Amount: 99}, 0,
			values{accountKey(buyer): encodeAccount(0), accountKey(seller): encodeAccount(199)}},
		"transfer to the sender": {buyer, market.Operation{Kind: market.Transfer, To: buyer, Amount: 99}, 0, nil},
		"create_account": {buyer, market.Operation{Kind: market.CreateAccount, PublicKey: newKey}, 5,
			values{
				accountKey(5): contract.Account{PublicKey: newKey}.Encode(), market.MakeAccountCountKey(): contract.EncodeCounter(6),
				market.MakeKeyLinkKey(p.MakeAccountKey(newKey)): contract.EncodeCounter(5),
			}},
		"rotate_key": {buyer, market.Operation{Kind: market.RotateKey, PublicKey: newKey}, 0,
			values{
				accountKey(buyer): contract.Account{PublicKey: newKey, Balance: 99}.Encode(),
				market.MakeKeyHolderKey(p.MakeAccountKey(newKey), 0): contract.EncodeListElement(buyer, 0, 1),
			}},
		"create_drop": {buyer, market.Operation{Kind: market.CreateDrop, Drop: math.MaxUint64, Supply: 1, Price: 2, Limit: 3, RoyaltyBps: 10_000, StartTimeMs: 4, Metadata: []byte("m")}, 0,
			values{market.MakeDropKey(math.MaxUint64): market.Drop{Creator: buyer, Supply: 1, Price: 2, Limit: 3, RoyaltyBps: 10_000, StartTimeMs: 4, Metadata: []byte("m")}.Encode()}},
		"buy_drop at every bound": {buyer, market.Operation{Kind: market.BuyDrop, Drop: openDrop}, 3, values{
			accountKey(buyer): encodeAccount(0), accountKey(creator): encodeAccount(199), itemKey(openDrop, 3): encodeUnlisted(buyer),
			market.MakeMintedKey(openDrop): contract.EncodeCounter(4), market.MakePurchasesKey(buyer, openDrop): contract.EncodeCounter(2)}},
		"list_item at price 0": {seller, market.Operation{Kind: market.ListItem, Drop: openDrop, Serial: unlistedItem}, 0,
			values{itemKey(openDrop, unlistedItem): market.Item{Owner: seller, Listed: true}.Encode()}},
		"list_item reprices": {seller, market.Operation{Kind: market.ListItem, Drop: openDrop, Serial: listedItem, Price: 7}, 0,
			values{itemKey(openDrop, listedItem): market.Item{Owner: seller, Listed: true, Price: 7}.Encode()}},
		"cancel_listing": {seller, market.Operation{Kind: market.CancelListing, Drop: openDrop, Serial: listedItem}, 0,
			values{itemKey(openDrop, listedItem): encodeUnlisted(seller)}},
		"buy_item rounds the royalty down": {buyer, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: listedItem, MaxPrice: 500}, 1, values{
			accountKey(buyer): encodeAccount(0), accountKey(creator): encodeAccount(124), accountKey(seller): encodeAccount(175),
			itemKey(openDrop, listedItem): encodeUnlisted(buyer), resaleNumberKey: contract.EncodeCounter(2), firstResaleKey: encodeResale(buyer, 99)}},
		"buy_item by the owner": {seller, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: listedItem, MaxPrice: 99}, 1, values{
			accountKey(creator): encodeAccount(124), accountKey(seller): encodeAccount(75), itemKey(openDrop, listedItem): encodeUnlisted(seller),
			resaleNumberKey: contract.EncodeCounter(2), firstResaleKey: encodeResale(seller, 99)}},
		"buy_item with a 128-bit product": {richBuyer, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: expensiveItem, MaxPrice: math.MaxUint64}, 1, values{
			accountKey(richBuyer): encodeAccount(0), accountKey(creator): encodeAccount(100 + highPrice/4),
			accountKey(seller): encodeAccount(100 + highPrice - highPrice/4), itemKey(openDrop, expensiveItem): encodeUnlisted(richBuyer),
			resaleNumberKey: contract.EncodeCounter(2), firstResaleKey: encodeResale(richBuyer, highPrice)}},
		"transfer_item unlists": {seller, market.Operation{Kind: market.TransferItem, Drop: openDrop, Serial: listedItem, To: buyer}, 0,
			values{itemKey(openDrop, listedItem): encodeUnlisted(buyer)}},
	} {
		t.Run(name, func(t *testing.T) {
			checkExecution(t, test.sender, test.operation, p.Outcome{Allocated: test.allocated}, test.changes)
		})
	}
}

func TestAdmissionOrder(t *testing.T) {
	ledger := newLedger(t)
	ledger.Values[contract.MakeNonceKey(emptyAccount, 300)] = contract.AppendUsedNonce(nil, nil, 300)
	transaction := contract.DeclareTransaction(market.Application{}, p.CheckedTransaction{Code: p.CodeBadSignature, Transaction: p.Transaction{
		Account: absentAccount, PublicKey: eddsa.PublicKey{1}, Nonce: 300, ExpiryMs: nowMs - 1, Payload: market.Operation{Kind: market.Transfer}.Encode(),
	}})
	for _, step := range []struct {
		expected p.Code
		repair   func()
	}{
		{p.CodeBadSignature, func() { transaction.Code = p.CodeNone }},
		{p.CodeExpired, func() { transaction.ExpiryMs = nowMs }},
		{p.CodeUnknownAccount, func() { transaction.Account = emptyAccount }},
		{p.CodeWrongKey, func() { transaction.PublicKey = eddsa.PublicKey{} }},
		{p.CodeNonceUsed, func() { transaction.Nonce = 300 - contract.NoncesPerWord }},
		{p.CodeCannotPayFee, func() { ledger.Values[accountKey(emptyAccount)] = encodeAccount(1) }},
		{p.CodeNone, func() {}},
	} {
		code, _ := contract.CheckAdmission(func(key state.Key) []byte { return ledger.Values[key] }, transaction, nowMs,
			&ledger.Parameters)
		if code != step.expected {
			t.Fatalf("code=%q, expected %q", code, step.expected)
		}
		step.repair()
	}
}

func TestDigestCoversWorkIDAndObservations(t *testing.T) {
	computeDigest := func(id byte, work, price uint64) p.Hash {
		ledger := newLedger(t)
		ledger.Parameters.Work = work
		ledger.Values[itemKey(openDrop, listedItem)] = market.Item{Owner: seller, Listed: true, Price: price}.Encode()
		transaction := makeTransaction(buyer, market.Operation{Kind: market.BuyItem, Drop: openDrop, Serial: listedItem})
		transaction.ID[0] = id
		_, digest := ledger.ExecuteTransaction(transaction)
		return digest
	}
	digest := computeDigest(0, 3, 1)
	if next := computeDigest(0, 4, 1); next != sha256.Sum256(digest[:]) {
		t.Errorf("digest=%s with work=4, expected the SHA-256 of %s", next, digest)
	}
	if digest == computeDigest(1, 3, 1) || digest == computeDigest(0, 3, 2) {
		t.Errorf("digest=%s does not depend on the transaction ID or on the observed price", digest)
	}
}

func TestGenesisRejectsInvalidAccounts(t *testing.T) {
	for _, accounts := range [][]contract.Account{nil, {{Balance: math.MaxUint64}, {Balance: 1}}} {
		if _, err := market.BuildGenesisState(accounts, true); err == nil {
			t.Errorf("accounts=%v: no error", accounts)
		}
	}
}

func FuzzRecordsAreCanonical(f *testing.F) {
	for _, seed := range [][]byte{nil, encodeAccount(1), market.Item{Listed: true}.Encode(), market.Drop{Supply: 1}.Encode()} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		if account, err := contract.DecodeAccount(value); err == nil && !bytes.Equal(account.Encode(), value) {
			t.Errorf("account %x encodes as %x", value, account.Encode())
		}
		if item, err := market.DecodeItem(value); err == nil && !bytes.Equal(item.Encode(), value) {
			t.Errorf("item %x encodes as %x", value, item.Encode())
		}
		if drop, err := market.DecodeDrop(value); err == nil && !bytes.Equal(drop.Encode(), value) {
			t.Errorf("drop %x encodes as %x", value, drop.Encode())
		}
	})
}
