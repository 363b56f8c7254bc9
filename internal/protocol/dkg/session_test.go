//go:build !fakecrypto

package dkg

import (
	"bytes"
	"slices"
	"testing"

	"github.com/drand/kyber/share"
	kyberdkg "github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign/schnorr"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// fault alters the payload of a sender. It returns nil to send nothing.
type fault func(round Round, content payload) payload

// fixture holds the private keys of all nodes.
type fixture struct {
	testing.TB
	nodeKeys map[eddsa.PublicKey]*eddsa.PrivateKey
}

func newFixture(t testing.TB) *fixture { return &fixture{t, map[eddsa.PublicKey]*eddsa.PrivateKey{}} }

// startSession makes the nodes with numbers the holders.
func (f *fixture) startSession(id byte, numbers ...byte) *Session {
	config := Config{ID: protocol.Hash{id}}
	for _, number := range numbers {
		nodeKey := eddsa.NewPrivateKey([32]byte{number})
		f.nodeKeys[nodeKey.Public()] = nodeKey
		config.Holders = append(config.Holders, Holder{NodeKey: nodeKey.Public(), EncryptionKey: DeriveEncryptionKey(nodeKey).Public()})
	}
	s, err := NewSession(config)
	require.NoError(f, err)
	return s
}

func (f *fixture) makeMessage(s *Session, sender int) Message {
	message, err := s.MakeMessage(f.nodeKeys[s.ListSenders()[sender]])
	require.NoError(f, err)
	return message
}

// collectMessages returns the valid messages of the open round. faults is keyed by node number.
func (f *fixture) collectMessages(s *Session, faults map[byte]fault) (messages []Message) {
	for sender, key := range s.ListSenders() {
		nodeKey, message := f.nodeKeys[key], f.makeMessage(s, sender)
		content, err := s.openMessage(message)
		require.NoError(f, err)
		if alter := faults[nodeKey.Seed()[0]]; alter != nil {
			if content = alter(s.round, content); content == nil {
				continue
			}
			if message = s.signMessage(nodeKey, sender, wire.Encode(content)); s.CheckMessage(message) != nil {
				continue
			}
		}
		messages = append(messages, message)
	}
	return messages
}

// finishSession closes all rounds and checks the shares.
func (f *fixture) finishSession(s *Session, faults map[byte]fault) *Key {
	for s.round != Finished {
		require.NoError(f, s.CloseRound(f.collectMessages(s, faults)))
	}
	var shareKeys []*bls.PrivateKey
	for _, publicKey := range s.holders {
		shareKey, err := s.RecoverShare(f.nodeKeys[publicKey])
		require.NoError(f, err)
		shareKeys = append(shareKeys, shareKey)
	}
	checkThreshold(f, s.Key(), shareKeys)
	return s.Key()
}

// checkThreshold checks that exactly a quorum of shareKeys signs for key.
func checkThreshold(t testing.TB, key *Key, shareKeys []*bls.PrivateKey) {
	message, threshold := []byte("seal"), computeQuorum(len(shareKeys))
	var shares []bls.Share
	for holder, shareKey := range shareKeys {
		shares = append(shares, bls.Share{Index: holder, Signature: shareKey.Sign(message)})
	}
	for first := 0; first+threshold <= len(shares); first++ {
		signature, _, _ := bls.CombineValid(key.GroupKey, key.ShareKeys, threshold, message, slices.Clone(shares[first:first+threshold]))
		if !bls.Verify(key.GroupKey, message, signature) {
			t.Fatalf("the %d shares from index %d do not sign", threshold, first)
		}
	}
	if _, isValid, _ := bls.CombineValid(key.GroupKey, key.ShareKeys, threshold-1, message, shares); isValid {
		t.Fatalf("%d shares sign, expected a threshold of %d", threshold-1, threshold)
	}
}

func sendNothing(Round, payload) payload { return nil }

// alterPayloads applies alter to the payloads of type P.
func alterPayloads[P payload](alter func(P)) fault {
	return func(_ Round, content payload) payload {
		if typed, isMatch := content.(P); isMatch {
			alter(typed)
		}
		return content
	}
}

func corruptValues(holders ...int) fault {
	return alterPayloads(func(d *deal) {
		for _, holder := range holders {
			d.ciphertexts[holder] = d.ciphertexts[0]
		}
	})
}

func complainAbout(dealers ...int) fault {
	return alterPayloads(func(p *complaint) {
		for _, dealer := range dealers {
			p.dealers.Set(dealer)
		}
	})
}

func TestGenerationWithFaultyNodes(t *testing.T) {
	all, correct := []int{0, 1, 2, 3, 4, 5, 6}, []int{2, 3, 4, 5, 6}
	for name, test := range map[string]struct {
		fault     fault
		qualified []int
	}{
		"none":                 {nil, all},
		"absent":               {sendNothing, correct},
		"wrong values, proven": {corruptValues(2, 3), all},
		"f+1 wrong values":     {corruptValues(2, 3, 4), correct},
		"false complaints":     {complainAbout(correct...), all},
		"unknown dealer":       {complainAbout(7), all},
		"low degree":           {alterPayloads(func(d *deal) { d.commitments = d.commitments[:4] }), correct},
		"invalid commitment":   {alterPayloads(func(d *deal) { d.commitments[1][9] ^= 1 }), correct},
		"unproven constant":    {alterPayloads(func(d *deal) { d.commitments[0] = d.commitments[1] }), correct},
		"other polynomial":     {alterPayloads(func(d *deal) { d.commitments[1] = d.commitments[2] }), correct},
		"wrong confirmation":   {alterPayloads(func(p *confirmation) { p.Signature[9] ^= 1 }), all},
		"wrong justification": {func(round Round, content payload) payload {
			return alterPayloads(func(p *justification) { p.values[0][31] ^= 1 })(round, corruptValues(2)(round, content))
		}, correct},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t)
			s := f.startSession(1, 0, 1, 2, 3, 4, 5, 6)
			f.finishSession(s, map[byte]fault{0: test.fault, 1: test.fault})
			if !slices.Equal(s.ListQualified(), test.qualified) {
				t.Fatalf("qualified dealers %v, expected %v", s.ListQualified(), test.qualified)
			}
		})
	}
}

func TestRoundNeedsQuorumOfThisTranscript(t *testing.T) {
	f := newFixture(t)
	s, fork, other := f.startSession(1, 0, 1, 2, 3), f.startSession(1, 0, 1, 2, 3), f.startSession(2, 0, 1, 2, 3)
	deals := f.collectMessages(s, nil)
	require.ErrorContains(f, s.CloseRound(deals[:2]), "2 valid messages, expected 3")
	require.ErrorContains(f, s.CloseRound([]Message{deals[0], deals[1], deals[1]}), "ascending")
	require.ErrorContains(f, other.CloseRound(deals), "did not sign")
	require.NoError(f, s.CloseRound(deals))
	require.NoError(f, fork.CloseRound(deals[:3]))
	require.ErrorContains(f, fork.CloseRound(f.collectMessages(s, nil)), "did not sign")
}

func TestHolderWithOmittedComplaintDoesNotConfirm(t *testing.T) {
	f := newFixture(t)
	s := f.startSession(1, 0, 1, 2, 3)
	for s.round != Confirm {
		require.NoError(f, s.CloseRound(f.collectMessages(s, map[byte]fault{0: corruptValues(3), 3: sendNothing})))
	}
	_, err := s.MakeMessage(f.nodeKeys[s.holders[3]])
	require.ErrorContains(f, err, "holder 3 has no share")
}

// TestAgreementWithKyber runs node 0 with kyber's own Pedersen DKG, and the others with a Session.
func TestAgreementWithKyber(t *testing.T) {
	f := newFixture(t)
	s := f.startSession(1, 0, 1, 2, 3)
	nodeKey := f.nodeKeys[s.holders[0]]
	config := &kyberdkg.Config{
		Suite: suite, Longterm: importElement(suite.Scalar(), DeriveEncryptionKey(nodeKey)),
		Threshold: s.getThreshold(), Nonce: s.config.ID[:], Auth: schnorr.NewScheme(suite),
	}
	for index, holder := range s.config.Holders {
		config.NewNodes = append(config.NewNodes, kyberdkg.Node{Index: uint32(index), Public: importElement(suite.Point(), holder.EncryptionKey)})
	}
	reference, err := kyberdkg.NewDistKeyHandler(config)
	require.NoError(f, err)
	ownBundle, err := reference.Deals()
	require.NoError(f, err)
	key := f.finishSession(s, map[byte]fault{0: sendNothing})
	var bundles []*kyberdkg.DealBundle
	for _, dealer := range s.ListQualified() {
		_, commitments := s.deals[dealer].polynomial.Info()
		bundles = append(bundles, &kyberdkg.DealBundle{
			DealerIndex: uint32(dealer), Public: commitments, SessionID: config.Nonce, Deals: []kyberdkg.Deal{{EncryptedShare: s.deals[dealer].ciphertexts[0]}},
		})
	}
	complaints, err := reference.ProcessDeals(bundles)
	if require.NoError(f, err); complaints != nil {
		t.Fatalf("kyber complains: %s", complaints)
	}
	result, _, err := reference.ProcessResponses(nil)
	require.NoError(f, err)
	// Kyber always counts its own deal, which the Session did not receive.
	if !suite.Point().Sub(result.Key.Public(), ownBundle.Public[0]).Equal(importElement(suite.Point(), key.GroupKey)) {
		t.Fatal("kyber computes another group key")
	}
}

func FuzzSignedPayload(f *testing.F) {
	setup := newFixture(f)
	var sessions []*Session
	var closedRounds [][]Message
	for round := range Finished {
		s := setup.startSession(1, 0, 1, 2, 3)
		for _, messages := range closedRounds {
			require.NoError(setup, s.CloseRound(messages))
		}
		sessions, closedRounds = append(sessions, s), append(closedRounds, setup.collectMessages(s, map[byte]fault{0: corruptValues(1)}))
		f.Add(uint8(round), closedRounds[round][0].Payload)
	}
	nodeKey := setup.nodeKeys[sessions[0].holders[0]]
	f.Fuzz(func(t *testing.T, round uint8, encoded []byte) {
		s := sessions[int(round)%len(sessions)]
		content, err := s.openMessage(s.signMessage(nodeKey, 0, encoded))
		if err == nil && !bytes.Equal(wire.Encode(content), encoded) {
			t.Fatalf("payload %x is accepted but not canonical", encoded)
		}
	})
}

// A dealer that sees the other deals first can make its own share zero, with a valid deal.
func TestZeroShareDoesNotAbortGeneration(t *testing.T) {
	f := newFixture(t)
	s := f.startSession(1, 0, 1, 2, 3)
	deals, faulty := f.collectMessages(s, nil), f.nodeKeys[s.holders[0]]
	ownShare := suite.Scalar().Zero()
	for _, key := range s.holders {
		ownShare.Add(ownShare, s.derivePolynomial(f.nodeKeys[key]).Eval(0).V)
	}
	coefficients := s.derivePolynomial(faulty).Coefficients()
	coefficients[1].Sub(coefficients[1], ownShare) // Share 0 is at x = 1.
	content, err := s.dealPolynomial(share.CoefficientsToPriPoly(suite, coefficients), 0)
	require.NoError(f, err)
	deals[0] = s.signMessage(faulty, 0, wire.Encode(content))
	require.NoError(f, s.CloseRound(deals))
	for s.round != Confirm {
		require.NoError(f, s.CloseRound(f.collectMessages(s, nil)))
	}
	_, err = s.RecoverShare(faulty)
	require.ErrorContains(f, err, "zero")
	require.NoError(f, s.CloseRound([]Message{f.makeMessage(s, 1), f.makeMessage(s, 2), f.makeMessage(s, 3)}))
}
