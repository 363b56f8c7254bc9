package backoffice

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	minDeliveryDelay, maxDeliveryDelay = 250 * time.Millisecond, 5 * time.Minute
	// maxScannedHeights bounds one search for the events of an endpoint.
	maxScannedHeights = 1000
)

// sender delivers the messages of one endpoint while its connection holds the endpoint's lock. It keeps its cursor only
// in the table webhooks.
type sender struct {
	*Endpoint
	index      *Index
	connection *session
	client     *webhookClient
	logger     *slog.Logger
}

// sendWebhooks returns when ctx ends, or with a permanentError.
func (x *Index) sendWebhooks(ctx context.Context, endpoint *Endpoint) error {
	logger, client := x.Logger.With("webhook", endpoint.Name), newWebhookClient()
	defer client.closeConnections()
	return retryUntilPermanent(ctx, logger, func() error {
		return x.Database.withConnection(ctx, func(connection *session) error {
			if err := waitForLock(ctx, connection, logger, "webhook "+endpoint.Name); err != nil {
				return err
			}
			err := x.waitForMigration(ctx, connection)
			for s := (&sender{endpoint, x, connection, client, logger}); err == nil; {
				err = s.advance(ctx)
			}
			return err
		})
	})
}

// waitForMigration returns once the writer has brought the database to schemaVersion.
func (x *Index) waitForMigration(ctx context.Context, connection *session) error {
	for {
		stored, err := readProgress(ctx, connection, x.Ledger.Genesis())
		if err != nil || stored.SchemaVersion == schemaVersion {
			return err
		}
		if err := sleep(ctx, lockPollInterval); err != nil {
			return err
		}
	}
}

// advance makes one attempt to deliver the next message, or else moves the cursor over heights without one.
func (s *sender) advance(ctx context.Context) error {
	if err := checkPrimaryKeys(ctx, s.connection); err != nil {
		return err
	}
	next, err := readDelivery(ctx, s.connection, s.Name)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return errors.Join(s.index.registerEndpoint(ctx, s.connection, s.Name), sleep(ctx, pollInterval))
	case err != nil:
		return err
	case !next.start.isBefore(next.limit):
		return sleep(ctx, pollInterval)
	}
	events, err := s.selectEvents(ctx, next)
	if err != nil {
		return err
	}
	if len(events) == 0 {
		return next.acknowledge(ctx, next.limit)
	}
	// The stored end gives every attempt the same events.
	if isStored, err := next.storePending(ctx, events[len(events)-1].cursor); err != nil || !isStored {
		return err
	}
	return s.deliverMessage(ctx, next, events)
}

// selectEvents returns the first events of next that fit into one message.
func (s *sender) selectEvents(ctx context.Context, next *delivery) (events []messageEvent, _ error) {
	result := s.connection.Query(ctx, `SELECT height, position, time_ms, jsonb_strip_nulls(to_jsonb(e) - 'reference' || jsonb_build_object(
			'transaction_id', encode(transaction_id, 'hex'),
			'sale', (SELECT to_jsonb(s) - '{height,position,time_ms,op,drop_id,serial}'::text[] FROM stored_sales s
				WHERE (s.height, s.position) = (e.height, e.position)),
			'escrows', (SELECT jsonb_agg(to_jsonb(s) - '{height,position}'::text[] ORDER BY is_refund) FROM stored_escrows s
				WHERE (s.height, s.position) = (e.height, e.position))))
		FROM events e WHERE (height, position) > ($1, $2) AND (height, position) <= ($3, $4)
			AND (coalesce(cardinality($5::text[]), 0) = 0 OR op = ANY ($5))
			AND ($6 OR NOT height <@ (SELECT late_heights FROM webhooks WHERE name = $7))
		ORDER BY height, position LIMIT $8`,
		next.start.height, next.start.position, next.limit.height, next.limit.position, s.Operations, next.isLate, s.Name, s.MaxEvents)
	defer result.Close()
	for byteCount := maxEnvelopeBytes; result.Next(); {
		var event messageEvent
		var stored []byte
		err := result.Scan(&event.cursor.height, &event.cursor.position, &event.timeMs, &stored)
		if err == nil {
			event.encoding, err = encodeEvent(stored)
		}
		if err != nil {
			return nil, err
		}
		if byteCount += len(event.encoding) + len(","); byteCount > s.getMaxMessageBytes() && len(events) > 0 {
			return events, nil
		}
		events = append(events, event)
	}
	return events, result.Err()
}

func (s *sender) deliverMessage(ctx context.Context, next *delivery, events []messageEvent) error {
	body, err := newMessage(events)
	if err != nil {
		return err
	}
	failure := s.client.postMessage(ctx, s.Endpoint, body)
	// A change of late_heights during the request must not repeat the message.
	next.rowVersion = ""
	if failure == nil {
		return next.acknowledge(ctx, events[len(events)-1].cursor)
	}
	if failure.status == http.StatusRequestEntityTooLarge && len(events) > 1 {
		_, err := next.storePending(ctx, events[len(events)/2-1].cursor)
		return err
	}
	if _, err := next.updateRow(ctx, "failure_count = failure_count + 1, last_error = $5", sanitizeText(failure.Error())); err != nil {
		return err
	}
	delay := backoff.ComputeDelay(minDeliveryDelay, max(next.failureCount, 0), maxDeliveryDelay)
	delay = max(delay/2+rand.N(delay/2), min(failure.retryAfter, maxDeliveryDelay))
	s.logger.Warn("the webhook has failed, and will be repeated", "id", body.id, "delay", delay, "error", failure.error)
	return s.waitWithLock(ctx, delay)
}

// waitWithLock keeps the session from becoming idle for duration.
func (s *sender) waitWithLock(ctx context.Context, duration time.Duration) error {
	for ; duration > 0; duration -= deliveryTimeout {
		if _, err := s.connection.Exec(ctx, "SELECT 1"); err != nil {
			return err
		}
		if err := sleep(ctx, min(duration, deliveryTimeout)); err != nil {
			return err
		}
	}
	return nil
}
