package backoffice

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/runtime/gatewayurl"
)

const (
	defaultMessageEvents, maxMessageEvents = 100, 10_000
	// messageBytesPerEvent gives a default message 64,000 bytes, where Express accepts 102,400.
	messageBytesPerEvent = 640
	// Standard Webhooks sets these bounds.
	minSecretBytes, maxSecretBytes = 24, 64
)

var endpointName = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// Endpoint is a receiver of webhooks. Its URL and Secrets are never logged.
type Endpoint struct {
	// Name identifies the endpoint's row of the table webhooks.
	Name string `json:"name"`
	URL  string `json:"url"`
	// Secrets each add a signature, so that a receiver can change its secret without a failure.
	Secrets []string `json:"secrets"`
	// Operations, if not empty, selects the events with these values of op.
	Operations []string `json:"ops,omitempty"`
	// MaxEvents bounds the events of one message.
	MaxEvents int `json:"max_events,omitempty"`

	keys [][]byte
}

// getMaxMessageBytes returns the bound of a message's body. It is several times the size of any one event.
func (e *Endpoint) getMaxMessageBytes() int {
	return max(e.MaxEvents, defaultMessageEvents) * messageBytesPerEvent
}

// ReadEndpoints reads and validates the JSON list of endpoints at path.
func ReadEndpoints(path string) (endpoints []Endpoint, _ error) {
	if err := fileio.ReadJSON(path, &endpoints); err != nil {
		return nil, err
	}
	for index := range endpoints {
		endpoint := &endpoints[index]
		if !endpointName.MatchString(endpoint.Name) || slices.ContainsFunc(endpoints[:index], func(e Endpoint) bool { return e.Name == endpoint.Name }) {
			return nil, fmt.Errorf("endpoint %d needs a unique name of 1 to 64 letters, digits, _ and -", index)
		}
		if err := endpoint.prepare(); err != nil {
			return nil, fmt.Errorf("endpoint %s: %w", endpoint.Name, err)
		}
	}
	return endpoints, nil
}

// prepare validates e, applies its defaults and decodes its keys.
func (e *Endpoint) prepare() error {
	e.URL = strings.TrimSpace(e.URL)
	if _, err := gatewayurl.Parse(e.URL); err != nil {
		return fmt.Errorf("url: %w", err)
	}
	if e.MaxEvents = cmp.Or(e.MaxEvents, defaultMessageEvents); e.MaxEvents < 0 || e.MaxEvents > maxMessageEvents {
		return fmt.Errorf("max_events=%d, expected 1 to %d", e.MaxEvents, maxMessageEvents)
	}
	for _, name := range e.Operations {
		if _, err := market.ParseOperationKind(name); err != nil {
			return fmt.Errorf("ops: %w", err)
		}
	}
	for index, secret := range e.Secrets {
		encoding, hasPrefix := strings.CutPrefix(secret, "whsec_")
		key, err := base64.StdEncoding.DecodeString(encoding)
		if !hasPrefix || err != nil || len(key) < minSecretBytes || len(key) > maxSecretBytes {
			return fmt.Errorf("secret %d is malformed, expected whsec_ and %d to %d bytes in base64", index, minSecretBytes, maxSecretBytes)
		}
		e.keys = append(e.keys, key)
	}
	if len(e.keys) == 0 {
		return errors.New("secrets is empty, expected at least one")
	}
	return nil
}
