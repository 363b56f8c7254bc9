package transport

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"io"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	maxQueryBytes  = kibibyte
	maxAnswerBytes = 2 * mebibyte
	queryTimeout   = 10 * time.Second
	// All answers share answerBytesPerSecond, in turns of answerStepBytes. A query keeps its handshake
	// slot, so each address has a share of those turns (I14).
	answerBytesPerSecond = 32 * mebibyte
	answerStepBytes      = 16 * kibibyte
)

// makeQueryProtocolName returns the ALPN protocol name of a query, which has no protocol version.
func makeQueryProtocolName(chainID [32]byte) string { return fmt.Sprintf("remint/query/%x", chainID) }

// Query sends request to the node of entry, and returns the answer of its Config.AnswerQuery. It works
// between all protocol versions: on a new connection, each side writes its bytes and closes its direction.
func Query(ctx context.Context, key ed25519.PrivateKey, chainID [32]byte, entry Peer, request []byte) ([]byte, error) {
	certificate, err := makeCertificate(key)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	c, err := dialProtocol(ctx, certificate, entry, makeQueryProtocolName(chainID), 0)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, c.close)
	if _, err := c.tls.Write(request); err != nil {
		return nil, err
	}
	if err := c.tls.CloseWrite(); err != nil {
		return nil, err
	}
	return io.ReadAll(io.LimitReader(c.tls, maxAnswerBytes))
}

// serveQuery answers the query on c, and closes c.
func (t *Transport) serveQuery(c *connection) {
	ctx, cancel := context.WithTimeout(t.ctx, queryTimeout)
	defer cancel()
	context.AfterFunc(ctx, c.close)
	sender, isRegistered := t.findID(c.key)
	if !isRegistered {
		sender = peer.ID{Role: peer.Gateway}
	}
	// Verifiers admit no link from a gateway, but may be the only members that can confirm an epoch to it.
	if t.config.AnswerQuery == nil || !isRegistered && !t.config.AllowAnonymous && t.config.Self.Role != peer.Verifier {
		return
	}
	request, err := io.ReadAll(io.LimitReader(c.tls, maxQueryBytes))
	if err != nil {
		return
	}
	for answer := t.config.AnswerQuery(sender, request); len(answer) > 0 && err == nil; {
		stepBytes := min(len(answer), answerStepBytes)
		if err = t.answerRate.WaitN(ctx, stepBytes); err == nil {
			_, err = c.tls.Write(answer[:stepBytes])
		}
		answer = answer[stepBytes:]
	}
}
