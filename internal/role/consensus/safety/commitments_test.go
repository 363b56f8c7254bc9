package safety

import (
	"math/rand/v2"
	"testing"

	"github.com/remint/remint/internal/protocol"
)

// A node is asked in a random order to share, vote and attest for a tree of results, without any decision.
func TestNoOrderOfRequestsYieldsConflictingSignatures(t *testing.T) {
	const heightCount = 3
	committee := &protocol.Committee{Genesis: protocol.Genesis{Consensus: make([]protocol.Member, 4), Executors: make([]protocol.Member, 10)}}
	chain := Chain{ChainState: &protocol.ChainState{}}
	headers := []protocol.ResultHeader{{Height: 1}, {Height: 1, TimeMs: 1}, {Height: 1, TimeMs: 2}}
	for index := 0; headers[index].Height < heightCount; index++ {
		for variant := range uint64(3) {
			headers = append(headers, protocol.ResultHeader{Height: headers[index].Height + 1, Parent: headers[index].ComputeID(), TimeMs: variant})
		}
	}
	deepVoteCount, attestationCount := 0, 0
	for seed := range uint64(200) {
		random, c := rand.New(rand.NewPCG(seed, 0)), New(committee, 0)
		c.Start()
		// voted and shared are keyed by the parent, which here identifies an input.
		voted, shared := map[protocol.Hash]protocol.Hash{}, map[protocol.Hash]map[protocol.Hash]bool{}
		votedHeight, attestedHeight := uint64(0), uint64(heightCount+1)
		for range 300 {
			header := &headers[random.IntN(len(headers))]
			var signatures []protocol.NodeSignature
			for _, executor := range random.Perm(10)[:4] {
				signatures = append(signatures, protocol.NodeSignature{Index: executor})
			}
			switch choice := random.IntN(100); {
			case choice == 0 && c.AttestVoid(chain, protocol.Void{Height: header.Height}, 0, func(protocol.Hash) bool { return false }):
				attestedHeight, attestationCount = min(attestedHeight, header.Height), attestationCount+1
			case choice < 50 && c.CastVote(chain, header):
				if earlier, hasVoted := voted[header.Parent]; hasVoted && earlier != header.ComputeID() {
					t.Fatalf("seed %d: two votes for one input at height %d", seed, header.Height)
				}
				voted[header.Parent], votedHeight = header.ComputeID(), max(votedHeight, header.Height)
			case c.SpendAttempts(chain, header, signatures) != nil:
				if shared[header.Parent] == nil {
					shared[header.Parent] = map[protocol.Hash]bool{}
				}
				if shared[header.Parent][header.ComputeID()] = true; len(shared[header.Parent]) > 2 {
					t.Fatalf("seed %d: three draw shares for one input at height %d", seed, header.Height)
				}
			}
			if votedHeight >= attestedHeight || uint64(len(voted)) != votedHeight {
				t.Fatalf("seed %d: %d votes through height %d and attestedHeight=%d, expected one chain of votes below it", seed, len(voted), votedHeight, attestedHeight)
			}
		}
		deepVoteCount += int(votedHeight / heightCount)
	}
	if deepVoteCount == 0 || attestationCount == 0 {
		t.Fatalf("deepVoteCount=%d and attestationCount=%d, expected both to be positive", deepVoteCount, attestationCount)
	}
}
