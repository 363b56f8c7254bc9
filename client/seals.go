package client

import (
	"sync"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// sealGenerationSize is the number of seals in each of the two generations of Client.seals and forkDetector.seals.
const sealGenerationSize = 2048

// sealKey includes the signature, so that a forged seal never shares an entry with a genuine one.
type sealKey struct {
	resultID  Hash
	signature bls.Signature
}

// verifySeal checks seal, and raises SealedHeight and Now to its height and time. Concurrent and repeated
// verifications of one seal share one pairing. After a fork it returns that *ForkError for every seal.
func (c *Client) verifySeal(seal *protocol.Seal) error {
	if fork := c.forks.fork.Load(); fork != nil {
		return fork
	}
	key := sealKey{seal.Header.ComputeID(), seal.Signature}
	verify := c.seals.GetOrCreate(key, func() func() error { return c.makeSealVerifier(*seal) })
	return verify()
}

// verifyProofSeal is verifySeal for a seal that may be anchored.
func (c *Client) verifyProofSeal(seal *protocol.ProofSeal) error {
	signed, err := seal.FindSignedSeal()
	if err != nil {
		return newProofError("seal at height %d: %w", seal.Header.Height, err)
	}
	if err := c.verifySeal(signed); err != nil || signed == &seal.Seal {
		return err
	}
	return c.recordSeal(seal)
}

// VerifySeal checks, without network access, the Encoding of a ForkedSeal, and returns its height and result ID.
func (c *Client) VerifySeal(encoding []byte) (height uint64, resultID Hash, _ error) {
	var seal protocol.ProofSeal
	if err := wire.Decode(encoding, &seal); err != nil {
		return 0, Hash{}, newProofError("seal: %w", err)
	}
	return seal.Header.Height, seal.Header.ComputeID(), c.verifyProofSeal(&seal)
}

// recordSeal passes a verified seal to the fork detection.
func (c *Client) recordSeal(seal *protocol.ProofSeal) error {
	fork := c.forks.recordSeal(seal)
	if fork == nil {
		return nil
	}
	c.closeWithCause(fork)
	return fork
}

func (c *Client) verifyEncodedSeal(data []byte) (*protocol.Seal, error) {
	var seal protocol.Seal
	if err := wire.Decode(data, &seal); err != nil {
		return nil, newProofError("seal: %w", err)
	}
	return &seal, c.verifySeal(&seal)
}

func (c *Client) makeSealVerifier(seal protocol.Seal) func() error {
	return sync.OnceValue(func() error {
		if err := c.genesis.Signatures().VerifySeal(&seal); err != nil {
			return newProofError("%w", err)
		}
		if err := c.recordSeal(&protocol.ProofSeal{Seal: seal}); err != nil {
			return err
		}
		// The genesis time may lie in the future.
		if seal.Header.Height > 0 {
			c.clock.recordSeal(time.UnixMilli(int64(seal.Header.TimeMs)), readInstant())
		}
		c.heights.recordHeight(seal.Header.Height)
		return nil
	})
}
