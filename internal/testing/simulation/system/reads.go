package system

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

// readValue reads a key at a random sealed height from a gateway, if that one is honest (I13).
func (c *client) readValue() {
	source, height := pickOne(c.random, c.gateways...), c.random.Uint64N(c.checker.getSealedHeight()+1)
	key := pickOne(c.random, contract.MakeFeePoolKey(), contract.MakeAccountKey(c.lastNonce.account), market.MakeItemKey(1, 0))
	if source.behavior != "" {
		return
	}
	source.Env().Post(func() {
		_, values, err := source.role.(*gateway.Gateway).ReadValues([]state.Key{key}, &height)
		if errors.Is(err, gateway.ErrNotReady) || errors.Is(err, gateway.ErrNotSealed) ||
			errors.Is(err, replica.ErrIndexLagging) {
			return
		}
		if errors.Is(err, replica.ErrIncomplete) || errors.Is(err, replica.ErrNotRetained) || errors.Is(err, ancestry.ErrUnproven) {
			c.report.Counts["read during a snapshot"]++
			return
		}
		if err == nil {
			err = c.checkValue(key, height, values[0])
		}
		if err != nil {
			c.checker.reportViolation("wrong answer: %s read key %x at height %d: %w", source.ID(), key, height, err)
		}
		c.report.Counts["proven read"]++
	})
}

func (c *client) checkValue(key state.Key, height uint64, answer gateway.ProvenValue) error {
	var proof protocol.ValueProof
	if err := wire.Decode(answer.Proof, &proof); err != nil {
		return err
	}
	if err := c.committee.Signatures().VerifySeal(&proof.Seal); err != nil {
		return err
	}
	c.checker.recordSealed(proof.Seal.Header.ComputeID())
	expected, err := state.GetProvenValue(&proof, key, height)
	if err == nil && !bytes.Equal(answer.Value, expected) {
		return fmt.Errorf("the value is %x, expected the proven %x", answer.Value, expected)
	}
	return err
}
