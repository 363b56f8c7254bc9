// Package mac authenticates a message that reaches its recipient through an untrusted node, under a key that the
// sender has given to that recipient.
package mac

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"github.com/remint/remint/internal/wire"
)

// Key is a secret of one sender and one recipient.
type Key [16]byte

// Code implements wire.Coder.
func (k *Key) Code(c *wire.Codec) { c.Fixed(k[:]) }

// Tag is a truncated HMAC-SHA256. Only the recipient can test a guess, which succeeds with probability 2^-64.
type Tag [8]byte

// Code implements wire.Coder.
func (t *Tag) Code(c *wire.Codec) { c.Fixed(t[:]) }

// Authenticator computes the tags of one Key without allocation. It is not safe for concurrent use.
type Authenticator struct {
	state  hash.Hash
	digest [sha256.Size]byte
}

// New returns the Authenticator of key.
func New(key Key) *Authenticator { return &Authenticator{state: hmac.New(sha256.New, key[:])} }

// ComputeTag returns the tag of data.
func (a *Authenticator) ComputeTag(data []byte) Tag {
	a.state.Reset()
	a.state.Write(data)
	return Tag(a.state.Sum(a.digest[:0]))
}

// VerifyTag reports in constant time whether tag is that of data.
func (a *Authenticator) VerifyTag(data []byte, tag Tag) bool {
	expected := a.ComputeTag(data)
	return hmac.Equal(expected[:], tag[:])
}
