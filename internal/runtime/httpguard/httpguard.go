// Package httpguard keeps the response of an untrusted HTTP server under the context of its request.
package httpguard

import (
	"errors"
	"net/http"
)

// ErrUpgrade reports a response with status 101.
var ErrUpgrade = errors.New("HTTP status 101, although the request asked for no upgrade")

// RejectUpgrades returns next with ErrUpgrade in place of status 101, whose connection it closes. The body of that
// response is the raw connection, so no context or timeout would end a read.
func RejectUpgrades(next http.RoundTripper) http.RoundTripper { return upgradeRejecter{next} }

type upgradeRejecter struct{ next http.RoundTripper }

// RoundTrip implements http.RoundTripper.
func (r upgradeRejecter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.next.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		return nil, errors.Join(ErrUpgrade, response.Body.Close())
	}
	return response, err
}
