package client

import (
	"context"
	"errors"

	"github.com/remint/remint/internal/protocol"
)

// RulesVersion selects the rules of an epoch. It counts from 1, and never decreases.
type RulesVersion = protocol.RulesVersion

// GetRulesVersion returns the highest version that this package implements and that the network has
// provably activated. It asks the gateways only until it has seen the latest.
func (c *Client) GetRulesVersion(ctx context.Context) (RulesVersion, error) {
	if c.getKnownRules() < protocol.LatestRules {
		if _, err := c.GetCommittee(ctx); err != nil && !errors.Is(err, protocol.ErrUnsupportedRules) {
			return 0, err
		}
	}
	return c.getKnownRules(), nil
}

func (c *Client) getKnownRules() RulesVersion { return c.committee.Load().Parameters.RulesVersion }
