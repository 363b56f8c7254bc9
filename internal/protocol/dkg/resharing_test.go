//go:build !fakecrypto

package dkg

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/drand/kyber/share"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// resharingFixture has dealers from node 0 and holders from node 1, so node 0 leaves.
type resharingFixture struct {
	testing.TB
	groupKey *bls.PublicKey
	shares   []*bls.PrivateKey
	nodes    []*Resharing
}

func newResharingFixture(t testing.TB, dealerCount, holderCount int) *resharingFixture {
	f, config := &resharingFixture{TB: t}, ResharingConfig{ID: protocol.Hash{1}}
	makeNodeKey := func(number int) *eddsa.PrivateKey { return eddsa.NewPrivateKey([32]byte{byte(number)}) }
	f.groupKey, f.shares = bls.Deal([32]byte{}, dealerCount, computeQuorum(dealerCount))
	for dealer, shareKey := range f.shares {
		config.Dealers = append(config.Dealers, protocol.Member{NodeKey: makeNodeKey(dealer).Public(), ShareKey: shareKey.Public()})
	}
	for holder := range holderCount {
		config.Holders = append(config.Holders, protocol.Member{NodeKey: makeNodeKey(holder + 1).Public()})
	}
	for number := range max(dealerCount, holderCount+1) {
		node, err := NewResharing(config, makeNodeKey(number))
		require.NoError(t, err)
		f.nodes = append(f.nodes, node)
	}
	return f
}

// makeRecord returns the deal of dealer after alter, if that is not nil.
func (f *resharingFixture) makeRecord(dealer int, alter func(*shareDeal)) *Record {
	node := f.nodes[dealer]
	deal, err := node.makeDeal(dealer, node.derivePolynomial(f.shares[dealer]))
	if require.NoError(f, err); alter != nil {
		alter(deal)
	}
	return node.signDeal(dealer, wire.Encode(deal))
}

// exchangeRecords passes encoded records between random pairs until all nodes have the same digests.
func (f *resharingFixture) exchangeRecords(random *rand.Rand) {
	for slices.ContainsFunc(f.nodes, func(node *Resharing) bool { return !slices.Equal(node.ListDigests(), f.nodes[0].ListDigests()) }) {
		sender, recipient := f.nodes[random.IntN(len(f.nodes))], f.nodes[random.IntN(len(f.nodes))]
		if records := sender.ListNewerRecords(recipient.ListDigests()); len(records) > 0 {
			var record Record
			require.NoError(f, wire.Decode(wire.Encode(records[random.IntN(len(records))]), &record))
			require.NoError(f, recipient.AddRecord(&record))
		}
	}
}

// checkOutcome checks that all nodes have one outcome, in which exactly a threshold of shares signs.
func (f *resharingFixture) checkOutcome() {
	expected, err := f.nodes[0].ComputeOutcome()
	require.NoError(f, err)
	var shareKeys []*bls.PrivateKey
	for _, node := range f.nodes {
		outcome, err := node.ComputeOutcome()
		require.NoError(f, err)
		if require.Equal(f, expected.ShareKeys, outcome.ShareKeys); node.holder >= 0 {
			require.Equal(f, outcome.ShareKeys[node.holder].Bytes(), outcome.OwnShare.Public().Bytes())
			shareKeys = append(shareKeys, outcome.OwnShare)
		}
	}
	checkThreshold(f, &Key{GroupKey: f.groupKey, ShareKeys: expected.ShareKeys}, shareKeys)
}

func TestResharingKeepsGroupKeyAtAnySize(t *testing.T) {
	for _, counts := range [][2]int{{1, 1}, {4, 4}, {4, 7}, {7, 5}} {
		f := newResharingFixture(t, counts[0], counts[1])
		for dealer, shareKey := range f.shares[:computeQuorum(counts[0])] {
			outcome, err := f.nodes[0].ComputeOutcome()
			require.NoError(t, err)
			require.Nil(t, outcome)
			require.NoError(t, f.nodes[dealer].DealShare(shareKey))
			f.exchangeRecords(rand.New(rand.NewPCG(1, 1)))
		}
		f.checkOutcome()
	}
}

func TestResharingDisqualifiesFaultyDealers(t *testing.T) {
	var correctDeal shareDeal
	require.NoError(t, wire.Decode(newResharingFixture(t, 7, 7).makeRecord(6, nil).deal.data, &correctDeal))
	for name, test := range map[string]struct {
		alter         func(*shareDeal)
		hasAccusation bool
	}{
		"one wrong value":      {func(d *shareDeal) { d.ciphertexts[6][31] ^= 1 }, true},
		"value above order":    {func(d *shareDeal) { d.ciphertexts[3][0] ^= 0x80 }, true},
		"other polynomial":     {func(d *shareDeal) { d.commitments[1] = d.commitments[2] }, true},
		"other secret":         {func(d *shareDeal) { d.commitments[0] = d.commitments[1] }, false},
		"low degree":           {func(d *shareDeal) { d.commitments = d.commitments[:4] }, false},
		"invalid commitment":   {func(d *shareDeal) { d.commitments[1][9] ^= 1 }, false},
		"missing value":        {func(d *shareDeal) { d.ciphertexts = d.ciphertexts[:6] }, false},
		"copied ephemeral key": {func(d *shareDeal) { d.ephemeralKey, d.possession = correctDeal.ephemeralKey, correctDeal.possession }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newResharingFixture(t, 7, 7)
			require.NoError(t, f.nodes[2].AddRecord(f.makeRecord(0, test.alter)))
			// Dealer 1 also signs a second deal, which differs only in the dealer's own value.
			require.NoError(t, f.nodes[3].AddRecord(f.makeRecord(1, func(d *shareDeal) { d.ciphertexts[0][31] ^= 1 })))
			require.NoError(t, f.nodes[4].AddRecord(f.makeRecord(1, nil)))
			for dealer := 2; dealer < 7; dealer++ {
				require.NoError(t, f.nodes[dealer].DealShare(f.shares[dealer]))
			}
			allNodes := f.nodes
			f.nodes = allNodes[2:]
			f.exchangeRecords(rand.New(rand.NewPCG(2, 2)))
			for dealer := range 7 {
				require.Equal(t, dealer >= 2, f.nodes[0].IsQualified(dealer), "dealer %d", dealer)
			}
			require.Equal(t, test.hasAccusation, f.nodes[0].dealers[0].record.accusation != nil)
			f.nodes = allNodes
			f.exchangeRecords(rand.New(rand.NewPCG(3, 3)))
			f.checkOutcome()
		})
	}
}

// forgeDisclosure proves the true secret plus a point of order 2, which an even challenge hides.
func forgeDisclosure(t *testing.T, ownKey *eddsa.PrivateKey, otherKey eddsa.PublicKey) (d disclosure) {
	otherPoint, err := clearCofactor(otherKey)
	require.NoError(t, err)
	secret := curve.NewEdwardsPoint().Mul(otherPoint, expandKey(ownKey))
	d.secret = sharedSecret(compressPoint(secret.Add(secret, curve.EIGHT_TORSION[4])))
	for number := uint64(1); ; number++ {
		nonce := scalar.NewFromUint64(number)
		challenge := d.computeChallenge(ownKey.Public(), otherKey,
			curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, nonce), curve.NewEdwardsPoint().Mul(otherPoint, nonce))
		if require.NoError(t, challenge.ToBytes(d.challenge[:])); d.challenge[0]%2 == 0 {
			require.NoError(t, scalar.New().Sub(nonce, scalar.New().Mul(challenge, expandKey(ownKey))).ToBytes(d.response[:]))
			return d
		}
	}
}

func TestCorrectDealerCannotBeDisqualified(t *testing.T) {
	f := newResharingFixture(t, 4, 4)
	record, node, accuser := f.makeRecord(0, nil), f.nodes[3], f.nodes[1]
	require.NoError(t, node.AddRecord(record))
	ephemeralKey := node.dealers[0].deal.ephemeralKey
	disclosed, err := discloseSecret(accuser.nodeKey, ephemeralKey)
	require.NoError(t, err)
	otherSecret := disclosed
	otherSecret.secret = sharedSecret(ephemeralKey)
	for name, forged := range map[string]Record{
		"valid value":          {deal: record.deal, accusation: &accusation{accuser.holder, disclosed}},
		"other secret":         {deal: record.deal, accusation: &accusation{accuser.holder, otherSecret}},
		"secret with torsion":  {deal: record.deal, accusation: &accusation{accuser.holder, forgeDisclosure(t, accuser.nodeKey, ephemeralKey)}},
		"other holder":         {deal: record.deal, accusation: &accusation{accuser.holder + 1, disclosed}},
		"unknown holder":       {deal: record.deal, accusation: &accusation{4, disclosed}},
		"repeated deal":        {deal: record.deal, conflictingDeal: &record.deal},
		"conflict with other":  {deal: record.deal, conflictingDeal: &f.makeRecord(1, nil).deal},
		"deal of other dealer": {deal: f.makeRecord(1, nil).deal},
		"unknown dealer":       {dealer: 4, deal: record.deal},
	} {
		require.Error(t, node.AddRecord(&forged), name)
		require.True(t, node.IsQualified(0), name)
	}
	// A dealer that restarts repeats its deal.
	require.NoError(t, node.AddRecord(newResharingFixture(t, 4, 4).makeRecord(0, nil)))
	require.True(t, node.IsQualified(0))
}

// A dealer that sees the other deals first can make its own share zero, with a valid deal.
func TestZeroShareDoesNotAbortResharing(t *testing.T) {
	const faultyDealer, faultyHolder = 1, 0
	f, weights, ownShare := newResharingFixture(t, 4, 4), computeLagrangeWeights([]int{0, 1, 2}), suite.Scalar().Zero()
	for dealer, weight := range weights {
		ownShare.Add(ownShare, suite.Scalar().Mul(weight, f.nodes[dealer].derivePolynomial(f.shares[dealer]).Eval(faultyHolder).V))
	}
	faulty := f.nodes[faultyDealer]
	coefficients := faulty.derivePolynomial(f.shares[faultyDealer]).Coefficients()
	coefficients[1].Sub(coefficients[1], suite.Scalar().Div(ownShare, weights[faultyDealer])) // Share 0 is at x = 1.
	deal, err := faulty.makeDeal(faultyDealer, share.CoefficientsToPriPoly(suite, coefficients))
	require.NoError(t, err)
	for _, record := range []*Record{f.makeRecord(0, nil), faulty.signDeal(faultyDealer, wire.Encode(deal)), f.makeRecord(2, nil)} {
		require.NoError(t, f.nodes[3].AddRecord(record))
	}
	outcome, err := f.nodes[3].ComputeOutcome()
	require.NoError(t, err)
	_, err = outcome.Shares[faultyHolder].Decrypt(faulty.nodeKey)
	require.ErrorContains(t, err, "zero")
}

func TestOnlyTheHolderDecryptsItsEncryptedShare(t *testing.T) {
	_, shares := bls.Deal([32]byte{}, 4, 3)
	holderKey, otherKey := eddsa.NewPrivateKey([32]byte{1}), eddsa.NewPrivateKey([32]byte{2})
	ephemeralKeys := map[eddsa.PublicKey]bool{}
	for _, shareKey := range shares {
		encrypted, err := EncryptShare(holderKey, shareKey)
		require.NoError(t, err)
		ephemeralKeys[encrypted.values[0].ephemeralKey] = true
		decrypted, err := encrypted.Decrypt(holderKey)
		require.NoError(t, err)
		require.Equal(t, shareKey.Public().Bytes(), decrypted.Public().Bytes())
		decrypted, err = encrypted.Decrypt(otherKey)
		require.True(t, err != nil || !slices.Equal(shareKey.Public().Bytes(), decrypted.Public().Bytes()))
	}
	require.Len(t, ephemeralKeys, len(shares))
}

func FuzzResharingInput(f *testing.F) {
	setup := newResharingFixture(f, 4, 4)
	require.NoError(f, setup.nodes[2].AddRecord(setup.makeRecord(0, func(d *shareDeal) { d.ciphertexts[1][31] ^= 1 })))
	accused := setup.nodes[2].dealers[0].record
	f.Add(wire.Encode(accused))
	f.Add(accused.deal.data)
	f.Add(wire.Encode(&EncryptedShare{slices.Repeat([]encryptedValue{*setup.nodes[2].openDeal(accused).getValue(0)}, 2)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		node, err := NewResharing(setup.nodes[1].config, setup.nodes[1].nodeKey)
		require.NoError(t, err)
		if encrypted := new(EncryptedShare); wire.Decode(data, encrypted) == nil {
			require.NotPanics(t, func() { _, _ = encrypted.Decrypt(node.nodeKey) })
		}
		if record := new(Record); wire.Decode(data, record) == nil && node.AddRecord(record) == nil {
			require.Equal(t, accused.deal.data, record.deal.data)
		}
		require.NoError(t, node.AddRecord(setup.nodes[0].signDeal(0, data)))
	})
}

// BenchmarkResharing measures all the work of one of the reference network's consensus nodes.
func BenchmarkResharing(b *testing.B) {
	f := newResharingFixture(b, 64, 64)
	var records []*Record
	for dealer := range f.shares {
		records = append(records, f.makeRecord(dealer, nil))
	}
	for b.Loop() {
		node, err := NewResharing(f.nodes[1].config, f.nodes[1].nodeKey)
		require.NoError(b, err)
		require.NoError(b, node.DealShare(f.shares[1]))
		for _, record := range records {
			require.NoError(b, node.AddRecord(record))
		}
		outcome, err := node.ComputeOutcome()
		require.NoError(b, err)
		_, err = outcome.Shares[0].Decrypt(node.nodeKey)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(wire.Encode(records[0]))), "B/deal")
}
