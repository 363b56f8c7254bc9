package client

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/cache"
	"github.com/remint/remint/internal/protocol"
)

// sealGenerationSize is the number of seals in each of the two generations of a sealCache.
const sealGenerationSize = 2048

// sealKey includes the signature, so that a forged seal never shares an entry with a genuine one.
type sealKey struct {
	resultID  Hash
	signature bls.Signature
}

// sealCache makes concurrent and repeated verifications of one seal share one pairing.
type sealCache struct {
	maxHeight atomic.Uint64
	verifiers *cache.Generational[sealKey, func() error]
}

// verifySeal checks seal and raises SealedHeight to its height.
func (c *Client) verifySeal(seal *protocol.Seal) error {
	key := sealKey{seal.Header.ComputeID(), seal.Signature}
	verify := c.seals.verifiers.GetOrCreate(key, func() func() error { return c.makeSealVerifier(*seal) })
	return verify()
}

func (c *Client) makeSealVerifier(seal protocol.Seal) func() error {
	return sync.OnceValue(func() error {
		if err := c.genesis.VerifySeal(&seal); err != nil {
			return newProofError("%w", err)
		}
		for {
			height := c.seals.maxHeight.Load()
			if height >= seal.Header.Height || c.seals.maxHeight.CompareAndSwap(height, seal.Header.Height) {
				return nil
			}
		}
	})
}

// checkSealAge returns ErrStale if header is too old to count as the latest.
func (c *Client) checkSealAge(header *protocol.ResultHeader) error {
	if age := time.Since(time.UnixMilli(int64(header.TimeMs))); age > c.config.MaxStaleness {
		return fmt.Errorf("%w: height %d is %s old, expected at most MaxStaleness=%s",
			ErrStale, header.Height, age.Round(time.Millisecond), c.config.MaxStaleness)
	}
	return nil
}
