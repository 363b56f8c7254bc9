package protocol_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/remint/remint/internal/ledger/state"
	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// checkUnforgeable fuzzes an acceptance check: of the values near valid, it may accept only valid.
// A change of each byte is tested without fuzzing too.
func checkUnforgeable[T any, P wire.Pointer[T]](f *testing.F, valid P, check func(P) error) {
	encoded := wire.Encode(valid)
	isAccepted := func(data []byte) bool {
		value := P(new(T))
		return wire.Decode(data, value) == nil && check(value) == nil
	}
	if err := check(valid); err != nil {
		f.Fatal(err)
	}
	for offset := range encoded {
		altered := slices.Clone(encoded)
		if altered[offset] ^= 1 << (offset % 8); isAccepted(altered) {
			f.Fatalf("%T is accepted after a change at offset %d", valid, offset)
		}
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		if isAccepted(data) && !bytes.Equal(data, encoded) {
			t.Fatalf("accepted the forged %T %x", valid, data)
		}
	})
}

func FuzzReceipt(f *testing.F) {
	checkUnforgeable(f, &makeSample().receipt, func(receipt *Receipt) error {
		if err := receipt.CheckPaths(); err != nil {
			return err
		}
		return committee.Signatures().VerifySeal(&receipt.Seal)
	})
}

func FuzzChunkTicket(f *testing.F) {
	approved := makeSample().Record.Approved
	checkUnforgeable(f, &approved.Result.MakeTickets(approved.Draw)[2], func(ticket *ChunkTicket) error {
		if err := ticket.Proof.Check(&ticket.Header); err != nil {
			return err
		}
		return committee.Signatures().VerifyDraw(ticket.Header.ComputeID(), ticket.Draw)
	})
}

func FuzzApprovedResult(f *testing.F) {
	checkUnforgeable(f, &makeSample().Record.Approved, committee.Signatures().VerifyApprovedResult)
}

func FuzzCertificate(f *testing.F) {
	checkUnforgeable(f, makeCertificate(makeSample().Block.Payload.Batches[0], []int{0, 1, 2, 3}, []int{0, 1, 2, 3, 4}), checkCertificate)
}

func FuzzChunkEffects(f *testing.F) {
	s := makeSample()
	checkUnforgeable(f, &s.Effects[0], func(effects *ChunkEffects) error {
		_, err := s.Record.Approved.Result.Chunks[0].CheckEffects(effects)
		return err
	})
}

func FuzzFinalizedBlock(f *testing.F) {
	block := makeSample().Block
	finalization := signByVotes(peer.Consensus, committee.Statements().EncodeFinalize(block.Header.View, block.Header.ComputeID()), 0, 1, 3)
	checkUnforgeable(f, &block, func(block *Block) error {
		if err := block.CheckPayloadHash(); err != nil {
			return err
		}
		return committee.Signatures().VerifyFinalization(&block.Header, finalization)
	})
}

func FuzzValueProof(f *testing.F) {
	s := makeSample()
	expectedValues := map[uint64]string{2: oldValue, 3: oldValue, 4: oldValue, sampleHeight: newValue}
	for height := range uint64(sampleHeight + 2) {
		f.Add(wire.Encode(&s.stateProof), height)
		f.Add(wire.Encode(&s.writeProof), height)
	}
	f.Fuzz(func(t *testing.T, data []byte, height uint64) {
		var proof ValueProof
		if wire.Decode(data, &proof) != nil {
			return
		}
		value, err := state.GetProvenValue(&proof, sampleKey, height)
		if expected, isProvable := expectedValues[height]; err == nil && committee.Signatures().VerifySeal(&proof.Seal) == nil && (!isProvable || string(value) != expected) {
			t.Fatalf("proved %q at height %d, expected %q", value, height, expected)
		}
	})
}

func TestValueProofsCoverTheirHeightsAndKey(t *testing.T) {
	s := makeSample()
	for _, test := range []struct {
		proof    *ValueProof
		key      state.Key
		height   uint64
		expected string
		isValid  bool
	}{
		{&s.writeProof, sampleKey, 2, oldValue, true},
		{&s.writeProof, sampleKey, sampleHeight - 1, oldValue, true},
		{&s.writeProof, otherKey, 3, "", false},
		{&s.stateProof, sampleKey, sampleHeight, newValue, true},
		{&s.stateProof, otherKey, 1, "", true},
		{&s.stateProof, otherKey, sampleHeight + 1, "", false},
	} {
		value, err := state.GetProvenValue(test.proof, test.key, test.height)
		if (err == nil) != test.isValid || string(value) != test.expected {
			t.Errorf("key %x at height %d: value %q and error %v, expected %q and isValid=%t", test.key, test.height, value, err, test.expected, test.isValid)
		}
	}
}

func FuzzParseGenesis(f *testing.F) {
	data, err := json.Marshal(&committee.Genesis)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		parsed, err := ParseGenesis(data)
		if err != nil {
			return
		}
		if data, err = json.Marshal(&parsed.Genesis); err != nil {
			t.Fatal(err)
		}
		if reparsed, err := ParseGenesis(data); err != nil || reparsed.GenesisHash != parsed.GenesisHash {
			t.Fatalf("the genesis changed in a round trip, with error %v", err)
		}
	})
}
