package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol/devkeys"
)

// The statuses of a request without a verified answer.
const (
	statusRefused client.Status = "refused"
	statusTimeout client.Status = "timeout"
)

// createdKeyIndex is the index of the development key that all created accounts share.
const createdKeyIndex = math.MaxUint64

// request is an event with its result.
type request struct {
	event
	transaction *client.Transaction
	// sentTime and completedTime count from the start of the schedule.
	sentTime, completedTime time.Duration
	// status is StatusOK for an answered read.
	status client.Status
	code   string
	height uint64
	value  any
	trace  client.ReadTrace
	// allocated is that of the receipt.
	allocated uint64
	// followUps holds the opening and the delivery of a pack. contentsWait is the time from the due time of that opening until
	// its contents were verified, or 0 if they never were.
	followUps    []*request
	contentsWait time.Duration
}

func (r *request) isAnswered() bool { return r.status != statusRefused && r.status != statusTimeout }

func (r *request) isSealed() bool {
	return !r.isRead() && (r.status == client.StatusOK || r.status == client.StatusFailed)
}

// deriveKey returns the key of account that doc.go describes.
func deriveKey(ledger *client.Client, account uint64) *client.PrivateKey {
	if account >= ledger.Genesis().AccountCount {
		account = createdKeyIndex
	}
	return devkeys.DeriveAccountKey(ledger.Genesis().DevelopmentSeed, account)
}

// signEvent signs the transaction e, which is sent at sendTime.
func signEvent(ledger *client.Client, e *event, sendTime time.Time) (*client.Transaction, error) {
	key := deriveKey(ledger, e.account)
	if operation := &e.operation; !e.hasPublicKey {
		switch operation.Kind {
		case market.CreateAccount:
			operation.PublicKey = deriveKey(ledger, createdKeyIndex).Public()
		case market.RotateKey:
			operation.PublicKey = key.Public()
		}
	}
	var sponsor client.Sponsor
	if e.sponsorKey != nil {
		sponsor = client.NewSponsor(*e.sponsor, e.sponsorKey)
	} else if e.sponsor != nil {
		sponsor = client.NewSponsor(*e.sponsor, deriveKey(ledger, *e.sponsor))
	}
	options := client.SignOptions{
		Expiry: ledger.Now().Add(time.Until(sendTime) + client.DefaultLifetime), Sponsor: sponsor,
	}
	if e.steps != nil {
		return ledger.SignAtomic(context.Background(), e.account, []client.Signer{key}, e.steps, options)
	}
	return ledger.SignWithOptions(context.Background(), e.account, key, e.operation, options)
}

// send starts the request, and calls onResult once the result is set.
func (r *request) send(ctx context.Context, ledger *client.Client, onResult func()) {
	if r.isRead() {
		ledger.ReadAsync(ctx, r.makeQuery(), func(answer client.Answer, err error) {
			if err != nil {
				r.setError(err)
			} else {
				r.status, r.height, r.value, r.trace = client.StatusOK, answer.Height, answer.Value(), answer.Trace
			}
			onResult()
		})
		return
	}
	ledger.SubmitAsync(ctx, r.transaction, r.copyCount, func(receipt *client.Receipt, err error) {
		if err != nil {
			r.setError(err)
		} else {
			r.status, r.code, r.height, r.allocated = receipt.Status, receipt.Code, receipt.Height, receipt.Allocated
		}
		onResult()
	})
}

func (r *request) setError(err error) {
	r.status = statusTimeout
	if refusal, isRefusal := errors.AsType[*client.RefusalError](err); isRefusal {
		r.status, r.code = statusRefused, refusal.Code
	} else if errors.Is(err, client.ErrNotFound) {
		r.status = statusRefused
	}
}

// appendRecord appends the history line of the completed request.
func (r *request) appendRecord(buffer []byte) []byte {
	buffer = fmt.Appendf(r.appendLine(buffer), `,"completed_ms":%.3f`, toMilliseconds(r.completedTime))
	if !r.isRead() {
		buffer = fmt.Appendf(buffer, `,"id":"%s","nonce":%d`, r.transaction.ID(), r.transaction.Nonce())
	}
	// Encoding a string or a read value cannot fail.
	if r.isRead() && r.isAnswered() {
		value, _ := json.Marshal(r.value)
		buffer = fmt.Appendf(buffer, `,"value":%s`, value)
	} else {
		code, _ := json.Marshal(r.code)
		buffer = fmt.Appendf(buffer, `,"status":"%s","code":%s`, r.status, code)
	}
	if !r.isAnswered() {
		return append(buffer, `,"height":null}`+"\n"...)
	}
	return fmt.Appendf(buffer, `,"height":%d}`+"\n", r.height)
}
