package aggregation

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// accusationInterval bounds the traffic that faulty verifiers cause with tags that convict nobody.
	accusationInterval = time.Second
	// A tag is sent in accusationCount intervals, so that the challenge of its chunk can be decided meanwhile.
	accusationCount = 3
	// maxVerifierTags bounds the suspect tags of one verifier. A single wrong one suffices.
	maxVerifierTags = 8
)

type suspectTag struct {
	tag    protocol.AccusedTag
	height uint64
	// isReleased means that tag reveals no work digest of an unsealed result.
	isReleased bool
	sentCount  int
}

// accuser forwards suspect tags to the consensus nodes: wrong ones, and those for a result that was not sealed,
// whose chunk they may have found wrong.
type accuser struct {
	env       node.Env
	committee *protocol.Committee
	suspects  []*suspectTag
}

func startAccuser(env node.Env, committee *protocol.Committee) *accuser {
	a := &accuser{env: env, committee: committee}
	node.Repeat(env, accusationInterval, a.sendAccusation)
	return a
}

// addTag returns false if the tag of received has an invalid signature. work is nil unless it shows that the tag
// is wrong.
func (a *accuser) addTag(received receivedApproval, work *protocol.WorkProof, isSealed bool) bool {
	count := 0
	for _, suspect := range a.suspects {
		if suspect.tag.Signer.Index == received.verifier {
			count++
			if suspect.tag.Work != nil || work == nil && count == maxVerifierTags {
				return true
			}
		}
	}
	suspect := &suspectTag{height: received.Height, isReleased: isSealed, tag: protocol.AccusedTag{
		ChunkReference: protocol.ChunkReference{ResultID: received.ResultID, ChunkIndex: received.ChunkIndex},
		Tag:            received.Tag,
		Signer:         protocol.NodeSignature{Index: received.verifier, Signature: received.TagSignature},
		Work:           work,
	}}
	if work != nil {
		suspect.height = work.Header.Height
	}
	if !a.committee.Signatures().VerifyTag(&suspect.tag) {
		return false
	}
	a.suspects = append(a.suspects, suspect)
	return true
}

// releaseHeight allows the tags of the sealed result with resultID at height to be sent. It drops the unreleased
// ones of other results up to height.
func (a *accuser) releaseHeight(height uint64, resultID protocol.Hash) {
	a.suspects = slices.DeleteFunc(a.suspects, func(suspect *suspectTag) bool {
		suspect.isReleased = suspect.isReleased || suspect.tag.ResultID == resultID
		return !suspect.isReleased && suspect.height <= height
	})
}

func (a *accuser) sendAccusation() {
	accusation := &protocol.TagAccusation{}
	a.suspects = slices.DeleteFunc(a.suspects, func(suspect *suspectTag) bool {
		if suspect.isReleased && len(accusation.Tags) < protocol.MaxAccusedTags {
			accusation.Tags = append(accusation.Tags, suspect.tag)
			suspect.sentCount++
		}
		return suspect.sentCount == accusationCount
	})
	if len(accusation.Tags) > 0 {
		a.env.Send(accusation, a.committee.ListIDs(peer.Consensus)...)
	}
}
