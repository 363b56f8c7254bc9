package backoffice

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

const (
	// deliveryTimeout is within the range that Standard Webhooks recommends, and below idle_session_timeout.
	deliveryTimeout = 30 * time.Second
	// maxDiscardedBytes bounds the response that is read so that its connection can be reused.
	maxDiscardedBytes = 64 << 10
)

// webhookClient holds the connections to one endpoint. It is not safe for concurrent use.
type webhookClient struct {
	transport *http.Transport
	timeout   time.Duration
}

func newWebhookClient() *webhookClient {
	return &webhookClient{transport: http.DefaultTransport.(*http.Transport).Clone(), timeout: deliveryTimeout}
}

// closeConnections makes the next request use a new connection. With HTTP/2, a timeout resets only its stream.
func (c *webhookClient) closeConnections() {
	c.transport.CloseIdleConnections()
	c.transport = c.transport.Clone()
}

// deliveryError is a failed attempt. status is 0 without a response. retryAfter is the delay that the endpoint has asked for, or 0.
type deliveryError struct {
	error
	status     int
	retryAfter time.Duration
}

// postMessage returns nil if endpoint has acknowledged m. It follows no redirect, which Standard Webhooks counts as a failure.
func (c *webhookClient) postMessage(ctx context.Context, endpoint *Endpoint, m message) *deliveryError {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, endpoint.URL, bytes.NewReader(m.body)) // prepare has parsed the URL.
	request.Header = m.makeHeader(endpoint.keys, time.Now())
	response, err := (&http.Client{
		Transport: c.transport, Timeout: c.timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}).Do(request)
	if withURL, hasURL := errors.AsType[*url.Error](err); hasURL {
		c.closeConnections()
		return &deliveryError{error: withURL.Err}
	}
	defer response.Body.Close()
	// No timeout covers the body after this status, which is the raw connection.
	if response.StatusCode != http.StatusSwitchingProtocols {
		_, _ = io.CopyN(io.Discard, response.Body, maxDiscardedBytes)
	}
	if response.StatusCode/100 == 2 {
		return nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return &deliveryError{fmt.Errorf("HTTP status %d, expected 200 to 299", response.StatusCode), response.StatusCode, time.Duration(seconds) * time.Second}
}
