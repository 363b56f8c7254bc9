// Package dkg creates the threshold key of the consensus nodes in a Session, and passes it on to other
// nodes in a Resharing. It does no I/O.
//
// A Session is Pedersen's distributed key generation on the secret sharing, ECIES and Schnorr
// signatures of drand/kyber. It has four rounds:
//
//  1. Deal. Each dealer commits to a polynomial, proves that it knows the constant term, and
//     encrypts one value for each holder.
//  2. Complain. Each holder names the dealers whose value does not match the commitments.
//  3. Justify. Each dealer reveals the disputed values. One that does not, or that has more than f
//     complaints, is disqualified. The remaining deals define the key and the shares.
//  4. Confirm. Each holder signs the transcript with its share. The combined signature shows that
//     a quorum saw this transcript, and is a random value that no participant could choose.
//
// A Session is a function of public messages, so an observer runs the same code as a participant.
// Each message signs the hash of all closed rounds, so whoever closes rounds can delay or abort a
// session but cannot learn the key. A participant must durably record its message before it
// publishes it, and must not publish two messages in one round of one session ID.
package dkg

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

const formatVersion = 1

// Round is a step of a session.
type Round int

// The rounds in order. Finished follows the last.
const (
	Deal Round = iota
	Complain
	Justify
	Confirm
	Finished
)

// String returns the name of the round.
func (r Round) String() string {
	return [...]string{"deal", "complain", "justify", "confirm", "finished"}[r]
}

// Holder is a node that receives a share. Its index in Config.Holders is the index of the share.
type Holder struct {
	NodeKey eddsa.PublicKey
	// EncryptionKey is the result of DeriveEncryptionKey.
	EncryptionKey *bls.PublicKey
}

// Key is the public part of a threshold key.
type Key struct {
	GroupKey *bls.PublicKey
	// ShareKeys is indexed by holder.
	ShareKeys []*bls.PublicKey
}

// Config describes a session. All participants and observers use the same one.
type Config struct {
	// ID must never be used with other Holders: dealers derive their polynomials from it.
	ID protocol.Hash
	// Holders are also the dealers.
	Holders []Holder
}

// Message is the signed contribution of one participant to one round.
type Message struct {
	Version int `json:"version"`
	// Sender is an index into the result of ListSenders.
	Sender    int             `json:"sender"`
	Payload   []byte          `json:"payload"`
	Signature eddsa.Signature `json:"signature"`
}

// Session is the public state of one key generation.
type Session struct {
	config         Config
	holders        []eddsa.PublicKey
	round          Round
	transcriptHash protocol.Hash
	// deals is indexed by dealer. It is nil for an absent or disqualified dealer.
	deals  []*deal
	key    *Key
	beacon bls.Signature
}

// NewSession returns a session in the Deal round.
func NewSession(config Config) (*Session, error) {
	s := &Session{config: config, transcriptHash: config.ID}
	for index, holder := range config.Holders {
		if holder.EncryptionKey == nil || slices.Contains(s.holders, holder.NodeKey) {
			return nil, fmt.Errorf("holder %d has no EncryptionKey or repeats NodeKey=%s", index, holder.NodeKey)
		}
		s.holders = append(s.holders, holder.NodeKey)
	}
	if len(s.holders) == 0 {
		return nil, errors.New("session has 0 holders, expected at least 1")
	}
	s.deals = make([]*deal, len(s.holders))
	return s, nil
}

func computeQuorum(nodeCount int) int { return nodeCount - peer.ComputeFaultBound(nodeCount) }

// getThreshold returns the number of new shares that make a signature.
func (s *Session) getThreshold() int { return computeQuorum(len(s.holders)) }

// Round returns the open round.
func (s *Session) Round() Round { return s.round }

// Key returns the new key, or nil before the Confirm round.
func (s *Session) Key() *Key { return s.key }

// Beacon returns the group's signature on the transcript of a finished session.
func (s *Session) Beacon() bls.Signature { return s.beacon }

// ListSenders returns the node keys of the participants.
func (s *Session) ListSenders() []eddsa.PublicKey { return s.holders }

// ListQualified returns the indexes of the dealers whose deals count.
func (s *Session) ListQualified() (dealers []int) {
	for dealer, deal := range s.deals {
		if deal != nil {
			dealers = append(dealers, dealer)
		}
	}
	return dealers
}

// makeStatement binds data to its purpose, the open round and all closed rounds.
func (s *Session) makeStatement(purpose string, data []byte) []byte {
	return append(fmt.Appendf(nil, "remint/dkg/v%d/%s/%s/%s/", formatVersion, purpose, s.round, s.transcriptHash), data...)
}

// payload is the decoded content of a message.
type payload interface {
	wire.Coder
	// check validates the payload. It does not change the session.
	check(s *Session, sender int) error
}

// CheckMessage returns nil if CloseRound would accept message.
func (s *Session) CheckMessage(message Message) error {
	_, err := s.openMessage(message)
	return err
}

func (s *Session) openMessage(message Message) (payload, error) {
	senders := s.ListSenders()
	switch {
	case s.round == Finished:
		return nil, errFinished
	case message.Version != formatVersion:
		return nil, fmt.Errorf("message has version %d, expected %d", message.Version, formatVersion)
	case message.Sender < 0 || message.Sender >= len(senders):
		return nil, fmt.Errorf("sender=%d, expected 0 to %d", message.Sender, len(senders)-1)
	case !eddsa.Verify(senders[message.Sender], s.makeStatement("message", message.Payload), message.Signature):
		return nil, fmt.Errorf("sender %d did not sign this message for the %s round of this transcript", message.Sender, s.round)
	}
	content := [...]payload{new(deal), new(complaint), new(justification), new(confirmation)}[s.round]
	err := wire.Decode(message.Payload, content)
	if err == nil {
		err = content.check(s, message.Sender)
	}
	if err != nil {
		return nil, fmt.Errorf("%s message of sender %d: %w", s.round, message.Sender, err)
	}
	return content, nil
}

var errFinished = errors.New("all rounds are closed")

// CloseRound ends the open round with messages: valid ones from at least a quorum, in ascending
// order of sender. After an error the session is unchanged. To tolerate f faulty nodes, the caller
// must wait for all correct ones, because the complaint of a holder that is left out is not heard.
func (s *Session) CloseRound(messages []Message) error {
	senderCount := len(s.ListSenders())
	if quorum := computeQuorum(senderCount); len(messages) < quorum || len(messages) > senderCount {
		return fmt.Errorf("%s round has %d valid messages, expected %d to %d", s.round, len(messages), quorum, senderCount)
	}
	for index := 1; index < len(messages); index++ {
		if messages[index].Sender <= messages[index-1].Sender {
			return fmt.Errorf("%s round: sender %d follows %d, expected ascending senders", s.round, messages[index].Sender, messages[index-1].Sender)
		}
	}
	payloads, openErrors := make([]payload, senderCount), make([]error, len(messages))
	parallel.ForEach(len(messages), func(index int) {
		var content payload
		if content, openErrors[index] = s.openMessage(messages[index]); content != nil {
			payloads[messages[index].Sender] = content
		}
	})
	if err := errors.Join(openErrors...); err != nil {
		return err
	}
	apply := [...]func([]payload) error{s.applyDeals, s.applyComplaints, s.applyJustifications, s.applyConfirmations}[s.round]
	if err := apply(payloads); err != nil {
		return err
	}
	s.transcriptHash = sha256.Sum256(s.makeStatement("transcript", wire.Encode(wire.Func(func(c *wire.Codec) {
		wire.ListFunc(c, &messages, senderCount, func(c *wire.Codec, message *Message) {
			wire.Uint(c, &message.Sender)
			c.Bytes(&message.Payload, len(message.Payload))
		})
	}))))
	s.round++
	return nil
}
