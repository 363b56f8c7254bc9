package backoffice

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"
)

const (
	// deliveryTimeout is within the range that Standard Webhooks recommends, and below idle_session_timeout.
	deliveryTimeout = 30 * time.Second
	// maxDiscardedBytes bounds the response that is read so that its connection can be reused.
	maxDiscardedBytes = 64 << 10
)

// webhookClient follows no redirect, which Standard Webhooks counts as a failure.
var webhookClient = &http.Client{
	Timeout:       deliveryTimeout,
	CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
}

// message is one webhook. Its id follows from its body, so a repetition has the same one in any process.
type message struct {
	id   string
	body []byte
}

// newMessage returns the message with events, a JSON list. timeMs is the block time of the last.
func newMessage(events []byte, timeMs int64) (message, error) {
	var data any
	decoder := json.NewDecoder(bytes.NewReader(events))
	decoder.UseNumber()
	if err := decoder.Decode(&data); err != nil {
		return message{}, err
	}
	body, err := json.Marshal(map[string]any{
		"type": "remint.events", "timestamp": time.UnixMilli(timeMs).UTC(), "data": map[string]any{"events": quoteNumbers(data)},
	})
	hash := sha256.Sum256(body)
	return message{id: fmt.Sprintf("msg_%x", hash[:16]), body: body}, err
}

// quoteNumbers replaces each number in the decoded JSON value with a string, because JavaScript rounds 64-bit integers.
func quoteNumbers(value any) any {
	switch value := value.(type) {
	case json.Number:
		return value.String()
	case []any:
		for index := range value {
			value[index] = quoteNumbers(value[index])
		}
	case map[string]any:
		for name := range value {
			value[name] = quoteNumbers(value[name])
		}
	}
	return value
}

// makeHeader returns the header of m for an attempt at now, with a signature for each of keys.
func (m message) makeHeader(keys [][]byte, now time.Time) http.Header {
	timestamp := strconv.FormatInt(now.Unix(), 10)
	signatures := make([]string, len(keys))
	for index, key := range keys {
		mac := hmac.New(sha256.New, key)
		fmt.Fprintf(mac, "%s.%s.%s", m.id, timestamp, m.body)
		signatures[index] = "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
	}
	return http.Header{
		"Content-Type": {"application/json"}, "Webhook-Id": {m.id}, "Webhook-Timestamp": {timestamp},
		"Webhook-Signature": {strings.Join(signatures, " ")},
	}
}

// deliveryError is a failed attempt. retryAfter is the delay that the endpoint has asked for, or 0.
type deliveryError struct {
	error
	retryAfter time.Duration
}

// postMessage returns nil if e has acknowledged m.
func (e *Endpoint) postMessage(ctx context.Context, m message) *deliveryError {
	request, _ := http.NewRequestWithContext(ctx, http.MethodPost, e.URL, bytes.NewReader(m.body)) // prepare has parsed the URL.
	request.Header = m.makeHeader(e.keys, time.Now())
	response, err := webhookClient.Do(request)
	if withURL, hasURL := errors.AsType[*url.Error](err); hasURL {
		return &deliveryError{error: withURL.Err}
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxDiscardedBytes)
	if response.StatusCode/100 == 2 {
		return nil
	}
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return &deliveryError{fmt.Errorf("HTTP status %d, expected 200 to 299", response.StatusCode), time.Duration(seconds) * time.Second}
}
