package backoffice

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	minDeliveryDelay, maxDeliveryDelay = 250 * time.Millisecond, 5 * time.Minute
	// maxScannedHeights bounds one search for the events of an endpoint.
	maxScannedHeights = 1000
)

// eventCursor is the location of an event in the ledger's order.
type eventCursor struct{ height, position int64 }

func makeEndCursor(height int64) eventCursor { return eventCursor{height, math.MaxInt32} }

// selectedEvents are the events of an endpoint with ops $5, after ($1, $2) and up to ($3, $4).
const selectedEvents = `events WHERE (height, position) > ($1, $2) AND (height, position) <= ($3, $4)
	AND (coalesce(cardinality($5::text[]), 0) = 0 OR op = ANY ($5))`

// sender delivers the messages of one endpoint while its connection holds the endpoint's lock. It keeps its cursor only
// in the table webhooks.
type sender struct {
	*Endpoint
	connection *pgx.Conn
	logger     *slog.Logger
}

// sendWebhooks returns when ctx ends, or with a permanentError.
func (x *Index) sendWebhooks(ctx context.Context, endpoint *Endpoint) error {
	logger := x.Logger.With("webhook", endpoint.Name)
	return retryUntilPermanent(ctx, logger, func() error {
		return x.Database.withConnection(ctx, func(connection *pgx.Conn) error {
			if err := waitForLock(ctx, connection, logger, "webhook "+endpoint.Name); err != nil {
				return err
			}
			_, err := readProgress(ctx, connection, x.Ledger.Genesis())
			for s := (&sender{endpoint, connection, logger}); err == nil; {
				err = s.advance(ctx)
			}
			return err
		})
	})
}

// advance makes one attempt to deliver the pending message, or else looks for the next.
func (s *sender) advance(ctx context.Context) error {
	if err := checkPrimaryKeys(ctx, s.connection); err != nil {
		return err
	}
	var acknowledged eventCursor
	var pendingHeight, pendingPosition *int64
	var indexedHeight int64
	var failureCount int
	err := s.connection.QueryRow(ctx, `SELECT height, position, pending_height, pending_position, failure_count, (SELECT height FROM progress)
		FROM webhooks WHERE name = $1`, s.Name).
		Scan(&acknowledged.height, &acknowledged.position, &pendingHeight, &pendingPosition, &failureCount, &indexedHeight)
	switch {
	case errors.Is(err, pgx.ErrNoRows):
		return errors.Join(registerEndpoint(ctx, s.connection, s.Name), sleep(ctx, pollInterval))
	case err != nil:
		return err
	case pendingHeight != nil && pendingPosition != nil:
		return s.deliverMessage(ctx, acknowledged, eventCursor{*pendingHeight, *pendingPosition}, failureCount)
	case acknowledged.height > indexedHeight || acknowledged == makeEndCursor(indexedHeight):
		return sleep(ctx, pollInterval)
	}
	return s.selectMessage(ctx, acknowledged, makeEndCursor(min(indexedHeight, acknowledged.height+maxScannedHeights)))
}

// registerEndpoint lets a new endpoint begin after the indexed height, or after the base of the snapshot once that has begun.
func registerEndpoint(ctx context.Context, connection *pgx.Conn, name string) error {
	_, err := connection.Exec(ctx, `INSERT INTO webhooks (name, height, position)
		SELECT $1, greatest(height, base_height), $2 FROM progress WHERE snapshot_key IS DISTINCT FROM '' ON CONFLICT DO NOTHING`, name, math.MaxInt32)
	return err
}

// selectMessage stores the end of the next message, which is at most limit, so that every attempt has the same events.
func (s *sender) selectMessage(ctx context.Context, acknowledged, limit eventCursor) error {
	var end eventCursor
	err := s.connection.QueryRow(ctx, `SELECT * FROM (SELECT height, position FROM `+selectedEvents+` ORDER BY height, position LIMIT $6) selected
		ORDER BY height DESC, position DESC LIMIT 1`, acknowledged.height, acknowledged.position, limit.height, limit.position, s.Operations, s.MaxEvents).
		Scan(&end.height, &end.position)
	if errors.Is(err, pgx.ErrNoRows) {
		return s.acknowledge(ctx, acknowledged, limit)
	} else if err != nil {
		return err
	}
	return s.updateRow(ctx, acknowledged, "pending_height = $4, pending_position = $5", end.height, end.position)
}

// updateRow changes nothing if a restore or an operator has moved the cursor from acknowledged.
func (s *sender) updateRow(ctx context.Context, acknowledged eventCursor, assignments string, values ...any) error {
	_, err := s.connection.Exec(ctx, "UPDATE webhooks SET "+assignments+" WHERE (name, height, position) = ($1, $2, $3)",
		append([]any{s.Name, acknowledged.height, acknowledged.position}, values...)...)
	return err
}

func (s *sender) acknowledge(ctx context.Context, acknowledged, end eventCursor) error {
	return s.updateRow(ctx, acknowledged,
		"height = $4, position = $5, pending_height = NULL, pending_position = NULL, failure_count = 0, last_error = NULL", end.height, end.position)
}

func (s *sender) deliverMessage(ctx context.Context, acknowledged, end eventCursor, failureCount int) error {
	var events []byte
	var timeMs *int64
	err := s.connection.QueryRow(ctx, `SELECT max(time_ms), json_agg(jsonb_strip_nulls(to_jsonb(e) - 'reference' || jsonb_build_object(
			'transaction_id', encode(transaction_id, 'hex'),
			'sale', (SELECT to_jsonb(s) - '{height,position,time_ms,op,drop_id,serial}'::text[] FROM stored_sales s
				WHERE (s.height, s.position) = (e.height, e.position)),
			'escrows', (SELECT jsonb_agg(to_jsonb(s) - '{height,position}'::text[] ORDER BY is_refund) FROM stored_escrows s
				WHERE (s.height, s.position) = (e.height, e.position))
		)) ORDER BY height, position)
		FROM (SELECT * FROM `+selectedEvents+` ORDER BY height, position LIMIT $6) e HAVING count(*) BETWEEN 1 AND $6 - 1`,
		acknowledged.height, acknowledged.position, end.height, end.position, s.Operations, s.MaxEvents+1).Scan(&timeMs, &events)
	if errors.Is(err, pgx.ErrNoRows) {
		// The endpoint's ops, max_events or cursor have changed since selectMessage.
		return s.updateRow(ctx, acknowledged, "pending_height = NULL, pending_position = NULL")
	} else if err != nil {
		return err
	}
	next, err := newMessage(events, *timeMs)
	if err != nil {
		return err
	}
	failure := s.postMessage(ctx, next)
	if failure == nil {
		return s.acknowledge(ctx, acknowledged, end)
	}
	if err := s.updateRow(ctx, acknowledged, "failure_count = failure_count + 1, last_error = $4", sanitizeText(failure.Error())); err != nil {
		return err
	}
	delay := backoff.ComputeDelay(minDeliveryDelay, max(failureCount, 0), maxDeliveryDelay)
	delay = max(delay/2+rand.N(delay/2), min(failure.retryAfter, maxDeliveryDelay))
	s.logger.Warn("the webhook has failed, and will be repeated", "id", next.id, "delay", delay, "error", failure.error)
	return s.waitWithLock(ctx, delay)
}

// waitWithLock keeps the session from becoming idle for duration.
func (s *sender) waitWithLock(ctx context.Context, duration time.Duration) (err error) {
	for ; err == nil && duration > 0; duration -= deliveryTimeout {
		err = errors.Join(s.connection.Ping(ctx), sleep(ctx, min(duration, deliveryTimeout)))
	}
	return err
}
