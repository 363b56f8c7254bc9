package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

type (
	// Diagnosis lists the stalled stages of the pipeline, and the absent members.
	Diagnosis = protocol.Diagnosis
	// Stall is one stalled stage, with the nodes for which it waits.
	Stall = protocol.Stall
	// OutsideSeal is a seal of a gateway or an archive for which starting consensus nodes wait.
	OutsideSeal = protocol.OutsideSeal
	// MissingNode is a member that does not do its work.
	MissingNode = protocol.MissingNode
)

// GetDiagnosis returns the diagnosis of gatewayURL, which must be in Config.Gateways or come from GetStatus.
// Nothing in it is proven, and its text may contain any characters.
func (c *Client) GetDiagnosis(ctx context.Context, gatewayURL string) (*Diagnosis, error) {
	index := slices.IndexFunc(c.gateways, func(g *gateway) bool { return g.address == gatewayURL || g.url.Name == gatewayURL })
	if index < 0 {
		return nil, errors.New("gatewayURL is unknown, expected one of Config.Gateways")
	}
	ctx, cancel := context.WithTimeout(ctx, c.getArchiveTimeout())
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.gateways[index].url.Base+protocol.DiagnosisPath, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.gateways[index].getConnection().transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("get %s: %w", request.URL, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("get %s: status %d, expected %d", request.URL, response.StatusCode, http.StatusOK)
	}
	var diagnosis Diagnosis
	if err := json.NewDecoder(io.LimitReader(response.Body, maxResponseBytes)).Decode(&diagnosis); err != nil {
		return nil, fmt.Errorf("decode %s: %w", request.URL, err)
	}
	return &diagnosis, nil
}
