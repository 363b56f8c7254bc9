//go:build !fakecrypto

package bls

import (
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/wire/bitmap"
)

var testMessage = []byte("message")

// committee is a dealt key with every member's share of testMessage.
type committee struct {
	group   *PublicKey
	private []*PrivateKey
	keys    []*PublicKey
	shares  []Share
}

func newCommittee(count, threshold int) committee {
	var c committee
	c.group, c.private = Deal([32]byte{1}, count, threshold)
	for index, key := range c.private {
		c.keys = append(c.keys, key.Public())
		c.shares = append(c.shares, Share{Index: index, Signature: key.Sign(testMessage)})
	}
	return c
}

func (c committee) selectShares(random *rand.Rand, count int) (shares []Share) {
	for _, index := range random.Perm(len(c.shares))[:count] {
		shares = append(shares, c.shares[index])
	}
	return shares
}

func addPoint(signature Signature, point *blst.P1) Signature {
	return Signature(point.Add(signature.decompress()).Compress())
}

// listInvalidSignatures returns a wrong point of G1, a malformed encoding, infinity, and valid plus
// a point of order 3, which satisfies the pairing equation and fails only the subgroup check.
func listInvalidSignatures(valid Signature) []Signature {
	var orderThree blst.P1
	for x := byte(1); orderThree.ToAffine().InG1(); x++ {
		if point := (Signature{0: 0x80, 47: x}).decompress(); point != nil {
			orderThree.FromAffine(point)
			orderThree.MultAssign(computeOrderThreeMultiplier())
		}
	}
	return []Signature{addPoint(valid, blst.P1Generator()), {}, {0xc0}, addPoint(valid, &orderThree)}
}

// computeOrderThreeMultiplier returns a third of the number of curve points, in little-endian.
func computeOrderThreeMultiplier() []byte {
	count, _ := new(big.Int).SetString("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb15400008c0000000000aaab", 16)
	multiplier := count.Quo(count, big.NewInt(3)).Bytes()
	slices.Reverse(multiplier)
	return multiplier
}

func TestVerify(t *testing.T) {
	key := NewPrivateKey([32]byte{2})
	signature := key.Sign(testMessage)
	if !Verify(key.Public(), testMessage, signature) ||
		!signature.decompress().Verify(true, &key.Public().point, true, testMessage, signatureDomain) {
		t.Fatal("valid signature was rejected")
	}
	for _, invalid := range append(listInvalidSignatures(signature), key.Sign(nil)) {
		if Verify(key.Public(), testMessage, invalid) {
			t.Errorf("signature %s was accepted", invalid)
		}
	}
	if Verify(nil, testMessage, signature) || Verify(&PublicKey{}, testMessage, Signature{0xc0}) {
		t.Error("a nil or infinite key verified a signature")
	}
	if !VerifyPossession(key.Public(), key.ProvePossession()) || VerifyPossession(key.Public(), key.Sign(key.Public().Bytes())) {
		t.Error("proofs of possession do not have their own domain")
	}
}

func TestTextEncoding(t *testing.T) {
	key := NewPrivateKey([32]byte{3})
	privateText, _ := key.MarshalText()
	publicText, _ := key.Public().MarshalText()
	signatureText, _ := key.Sign(testMessage).MarshalText()
	var private PrivateKey
	var public PublicKey
	var signature Signature
	if err := errors.Join(private.UnmarshalText(privateText), public.UnmarshalText(publicText), signature.UnmarshalText(signatureText)); err != nil {
		t.Fatal(err)
	}
	if public != *private.Public() || signature != private.Sign(testMessage) {
		t.Fatal("decoded values differ from the originals")
	}
	// The last two are infinity and a curve point outside G2.
	for _, text := range []string{"", strings.Repeat("0", 192), "c" + strings.Repeat("0", 191), "8" + strings.Repeat("0", 190) + "2"} {
		if public.UnmarshalText([]byte(text)) == nil {
			t.Errorf("public key %q was accepted", text)
		}
	}
	for _, text := range []string{"", strings.Repeat("0", 64), strings.Repeat("f", 64)} {
		if private.UnmarshalText([]byte(text)) == nil {
			t.Errorf("private key %q was accepted", text)
		}
	}
}

func (c committee) signDistinctMessages() (messages [][]byte, signatures []Signature) {
	for index, key := range c.private {
		messages = append(messages, []byte{byte(index)})
		signatures = append(signatures, key.Sign(messages[index]))
	}
	return messages, signatures
}

func TestVerifyMany(t *testing.T) {
	for _, count := range []int{1, 2, 9, 40} {
		c := newCommittee(count, count)
		messages, signatures := c.signDistinctMessages()
		if !VerifyMany(c.keys, messages, signatures) || VerifyMany(c.keys, messages[1:], signatures) {
			t.Fatalf("count=%d: valid lists were rejected or unequal lengths accepted", count)
		}
		for _, invalid := range listInvalidSignatures(signatures[count-1]) {
			if VerifyMany(c.keys, messages, append(slices.Clone(signatures[:count-1]), invalid)) {
				t.Errorf("count=%d: signature %s was accepted", count, invalid)
			}
		}
		slices.Reverse(signatures) // Preserves the sum.
		if count > 1 && VerifyMany(c.keys, messages, signatures) {
			t.Errorf("count=%d: permuted signatures were accepted", count)
		}
	}
}

func TestInvalidSharesAreIdentified(t *testing.T) {
	c := newCommittee(16, 11)
	random := rand.New(rand.NewPCG(1, 2))
	for _, invalidCount := range []int{0, 1, 2, 4, 5, 6, 16} {
		shares := c.selectShares(random, 16)
		var expected []int
		for offset := range invalidCount {
			shares[offset].Signature = listInvalidSignatures(shares[offset].Signature)[offset%3]
			expected = append(expected, shares[offset].Index)
		}
		slices.Sort(expected)
		aggregate, signers, invalid := AggregateValid(c.keys, testMessage, shares)
		if !slices.Equal(invalid, expected) || signers.Count() != 16-invalidCount ||
			VerifyAggregate(c.keys, signers, testMessage, aggregate) != (invalidCount < 16) {
			t.Errorf("AggregateValid: signers=%x, invalid=%v, expected %v", signers, invalid, expected)
		}
		signature, ok, invalid := CombineValid(c.group, c.keys, 11, testMessage, shares)
		isUnexamined := len(expected) > 0 && expected[0] >= 11
		if ok != (invalidCount <= 5) || ok != Verify(c.group, testMessage, signature) || !isUnexamined && !slices.Equal(invalid, expected) {
			t.Errorf("CombineValid: ok=%t, invalid=%v, expected %v", ok, invalid, expected)
		}
	}
}

func TestInvalidSharesAreIdentifiedInEveryPart(t *testing.T) {
	c := newCommittee(2*maxPartTerms+1, 1)
	for _, expected := range [][]int{{maxPartTerms}, {0, 1, maxPartTerms + 1, 2 * maxPartTerms}} {
		shares := slices.Clone(c.shares)
		for _, index := range expected {
			shares[index].Signature = listInvalidSignatures(shares[index].Signature)[0]
		}
		aggregate, signers, invalid := AggregateValid(c.keys, testMessage, shares)
		if !slices.Equal(invalid, expected) || signers.Count() != len(shares)-len(expected) || !VerifyAggregate(c.keys, signers, testMessage, aggregate) {
			t.Errorf("signers=%x, invalid=%v, expected %v", signers, invalid, expected)
		}
	}
}

func TestAggregateValidRejectsShareOutsideSubgroup(t *testing.T) {
	c := newCommittee(4, 3)
	c.shares[2].Signature = listInvalidSignatures(c.shares[2].Signature)[3]
	if _, _, invalid := AggregateValid(c.keys, testMessage, c.shares); !slices.Equal(invalid, []int{2}) {
		t.Fatalf("invalid=%v, expected [2]", invalid)
	}
}

func TestCombineValidIdentifiesCancellingErrors(t *testing.T) {
	c := newCommittee(7, 5)
	c.shares[0].Signature, c.shares[1].Signature = c.shares[1].Signature, c.shares[0].Signature
	if _, ok, invalid := CombineValid(c.group, c.keys, 5, testMessage, c.shares); !ok || !slices.Equal(invalid, []int{0, 1}) {
		t.Fatalf("ok=%t, invalid=%v, expected true and [0 1]", ok, invalid)
	}
}

func TestAggregateOfOppositeKeysVerifies(t *testing.T) {
	key := NewPrivateKey([32]byte{4})
	negated, _ := new(blst.Scalar).Sub(&key.scalar)
	opposite := newPrivateKeyFromScalar(negated)
	keys := []*PublicKey{key.Public(), opposite.Public()}
	aggregate, signers, _ := AggregateValid(keys, testMessage, []Share{{Signature: key.Sign(testMessage)}, {Index: 1, Signature: opposite.Sign(testMessage)}})
	if !VerifyAggregate(keys, signers, testMessage, aggregate) {
		t.Fatalf("aggregate of signers=%x does not verify", signers)
	}
}

func TestIndexesAreValidated(t *testing.T) {
	c := newCommittee(4, 3)
	shares := []Share{c.shares[1], c.shares[1], {Index: 4}, {Index: -1}, c.shares[3]}
	aggregate, signers, invalid := AggregateValid(c.keys, testMessage, shares)
	if !signers.Equal(bitmap.Bitmap{0b1010}) || !slices.Equal(invalid, []int{-1, 4}) {
		t.Errorf("signers=%b, invalid=%v, expected [1010] and [-1 4]", signers, invalid)
	}
	for _, other := range []bitmap.Bitmap{nil, {0b10}, {0b1011}, {0b11010}} {
		if VerifyAggregate(c.keys, other, testMessage, aggregate) {
			t.Errorf("signers=%b were accepted", other)
		}
	}
	if _, ok, _ := CombineValid(c.group, c.keys, 3, testMessage, shares); ok {
		t.Error("two distinct shares met a threshold of 3")
	}
}

func TestEverySubsetCombinesToOneSignature(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, size := range [][2]int{{1, 1}, {4, 1}, {4, 3}, {7, 7}, {64, 22}, {64, 43}, {300, 150}} {
		c, threshold := newCommittee(size[0], size[1]), size[1]
		for range 5 {
			signature, ok, invalid := CombineValid(c.group, c.keys, threshold, testMessage, c.selectShares(random, threshold))
			if !ok || len(invalid) > 0 || !Verify(c.group, testMessage, signature) {
				t.Fatalf("%d of %d: ok=%t, invalid=%v", threshold, size[0], ok, invalid)
			}
		}
		if _, ok, _ := CombineValid(c.group, c.keys, threshold-1, testMessage, c.shares[:threshold-1]); ok {
			t.Fatalf("%d of %d: fewer shares than the threshold signed for the group", threshold, size[0])
		}
	}
}

func TestTally(t *testing.T) {
	var tally Tally
	if !tally.Add(5, Signature{5}) || !tally.Add(2, Signature{2}) || tally.Add(5, Signature{6}) ||
		tally.Add(-1, Signature{}) || tally.Add(bitmap.MaxBits, Signature{}) {
		t.Fatal("Add must accept exactly the first share of each index in range")
	}
	shares := tally.Shares()
	tally.Reject([]int{2, 3, -1})
	if expected := []Share{{Index: 2, Signature: Signature{2}}, {Index: 5, Signature: Signature{5}}}; !slices.Equal(shares, expected) {
		t.Errorf("shares=%v, expected %v", shares, expected)
	}
	if tally.Add(2, Signature{}) || tally.Add(3, Signature{}) || tally.Has(2) || !tally.Has(5) || tally.Count() != 1 {
		t.Errorf("shares=%v after Reject, expected only index 5", tally.Shares())
	}
}

func BenchmarkCommittee(b *testing.B) {
	c := newCommittee(64, 43)
	shares := c.selectShares(rand.New(rand.NewPCG(5, 6)), 43)
	aggregate, signers, _ := AggregateValid(c.keys, testMessage, shares)
	messages, signatures := c.signDistinctMessages()
	corrupted := slices.Clone(shares)
	corrupted[0].Signature = signatures[0]
	for name, run := range map[string]func(){
		"Verify":              func() { Verify(c.keys[0], messages[0], signatures[0]) },
		"VerifyAggregate43":   func() { VerifyAggregate(c.keys, signers, testMessage, aggregate) },
		"VerifyMany40":        func() { VerifyMany(c.keys[:40], messages[:40], signatures[:40]) },
		"Aggregate43":         func() { AggregateValid(c.keys, testMessage, shares) },
		"Aggregate43Invalid1": func() { AggregateValid(c.keys, testMessage, corrupted) },
		"Combine43":           func() { CombineValid(c.group, c.keys, 43, testMessage, shares) },
		"Combine43Invalid1":   func() { CombineValid(c.group, c.keys, 43, testMessage, corrupted) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
