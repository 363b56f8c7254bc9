package backoffice

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// maxEnvelopeBytes bounds the size of a message without its events.
const maxEnvelopeBytes = 128

// message is one webhook. Its id follows from its body, so a repetition has the same one in any process.
type message struct {
	id   string
	body []byte
}

// messageEvent is an event with its encoding in a message.
type messageEvent struct {
	cursor   eventCursor
	timeMs   int64
	encoding json.RawMessage
}

// encodeEvent returns the encoding in a message of stored, an event in JSON.
func encodeEvent(stored []byte) (json.RawMessage, error) {
	var event any
	decoder := json.NewDecoder(bytes.NewReader(stored))
	decoder.UseNumber()
	if err := decoder.Decode(&event); err != nil {
		return nil, err
	}
	return json.Marshal(quoteNumbers(event))
}

// newMessage needs at least one event.
func newMessage(events []messageEvent) (message, error) {
	encodings := make([]json.RawMessage, len(events))
	for index, event := range events {
		encodings[index] = event.encoding
	}
	body, err := json.Marshal(map[string]any{
		"type": "remint.events", "timestamp": time.UnixMilli(events[len(events)-1].timeMs).UTC(), "data": map[string]any{"events": encodings},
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
