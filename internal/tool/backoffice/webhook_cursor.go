package backoffice

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/jackc/pgx/v5"
)

// maxRegistrationLag is the greatest lag of the index at which its height counts as the present.
const maxRegistrationLag = 10 * time.Second

// eventCursor is the location of an event in the ledger's order.
type eventCursor struct{ height, position int64 }

func makeEndCursor(height int64) eventCursor { return eventCursor{height, math.MaxInt32} }

func (c eventCursor) isBefore(other eventCursor) bool {
	return c.height < other.height || c.height == other.height && c.position < other.position
}

// registerEndpoint lets a new endpoint begin at the present. Before a snapshot has begun, it leaves that to beginSnapshot.
func (x *Index) registerEndpoint(ctx context.Context, connection *session, name string) error {
	var startHeight uint64
	var timeMs int64
	err := connection.QueryRow(ctx, `SELECT greatest(height, base_height), time_ms FROM progress
		WHERE snapshot_key IS DISTINCT FROM '' AND NOT EXISTS (SELECT FROM webhooks WHERE name = $1)`, name).Scan(&startHeight, &timeMs)
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	status, err := x.getReadyStatus(ctx)
	if err != nil {
		return err
	}
	if status.SealedTime.Sub(time.UnixMilli(timeMs)) > maxRegistrationLag {
		startHeight = max(startHeight, status.SealedHeight)
	}
	return insertEndpoint(ctx, connection, name, startHeight)
}

// insertEndpoint lets an endpoint begin after startHeight, unless it exists.
func insertEndpoint(ctx context.Context, connection *session, name string, startHeight uint64) error {
	_, err := connection.Exec(ctx, "INSERT INTO webhooks (name, height, position, start_height) VALUES ($1, $2, $3, $2) ON CONFLICT DO NOTHING",
		name, startHeight, math.MaxInt32)
	return err
}

// addLateHeights tells each endpoint about the part of lateHeights, an int8multirange, that it has passed. It changes the
// version of every row, so that no sender passes them on the basis of an earlier query.
func addLateHeights(ctx context.Context, connection *session, lateHeights string) error {
	_, err := connection.Exec(ctx, `UPDATE webhooks SET late_heights = late_heights + $1::text::int8multirange *
		int8multirange(int8range(start_height, greatest(start_height, height, pending_height), '(]')) WHERE $1 <> '{}'`, lateHeights)
	return err
}

// delivery is an endpoint's next step: the events after start and up to limit.
type delivery struct {
	connection   *session
	name         string
	start, limit eventCursor
	// isLate is set if they are of the endpoint's late_heights, which are below its cursor.
	isLate bool
	// acknowledged is that cursor. pending is the end of the message that may have been sent, or zero.
	acknowledged, pending eventCursor
	failureCount          int
	// rowVersion, if not empty, is the only version of the endpoint's row that updateRow changes.
	rowVersion string
}

// readDelivery returns pgx.ErrNoRows if the endpoint with name is not registered.
func readDelivery(ctx context.Context, connection *session, name string) (*delivery, error) {
	d := &delivery{connection: connection, name: name}
	var indexedHeight, firstLateHeight, lastLateHeight int64
	var late eventCursor
	err := connection.QueryRow(ctx, `SELECT webhooks.xmin::text, height, position, coalesce(pending_height, 0), coalesce(pending_position, 0),
		failure_count, (SELECT height FROM progress), late_height, late_position, coalesce(lower(span), 0), coalesce(upper(span) - 1, 0)
		FROM webhooks LEFT JOIN LATERAL (SELECT unnest(late_heights) AS span LIMIT 1) first ON true WHERE name = $1`, name).
		Scan(&d.rowVersion, &d.acknowledged.height, &d.acknowledged.position, &d.pending.height, &d.pending.position,
			&d.failureCount, &indexedHeight, &late.height, &late.position, &firstLateHeight, &lastLateHeight)
	d.start, d.limit = d.acknowledged, makeEndCursor(min(indexedHeight, d.acknowledged.height+maxScannedHeights))
	if d.isLate = firstLateHeight > 0 && firstLateHeight <= d.acknowledged.height && !d.acknowledged.isBefore(d.pending); d.isLate {
		d.start, d.limit = makeEndCursor(firstLateHeight-1), makeEndCursor(min(lastLateHeight, d.acknowledged.height, firstLateHeight+maxScannedHeights))
		if late.height == firstLateHeight && late != makeEndCursor(late.height) {
			d.start = late
		}
	}
	if d.start.isBefore(d.pending) && d.pending.isBefore(d.limit) {
		d.limit = d.pending
	}
	return d, err
}

// updateRow applies assignments, whose values begin at $5. It changes nothing if a restore or an operator has moved the cursor.
func (d *delivery) updateRow(ctx context.Context, assignments string, values ...any) (isUpdated bool, _ error) {
	// A replay lets the endpoint begin at its cursor.
	assignments += ", start_height = least(start_height, height - (position < 2147483647)::integer)"
	result, err := d.connection.Exec(ctx, "UPDATE webhooks SET "+assignments+" WHERE (name, height, position) = ($1, $2, $3) AND $4 IN ('', xmin::text)",
		append([]any{d.name, d.acknowledged.height, d.acknowledged.position, d.rowVersion}, values...)...)
	return result.RowsAffected() > 0, err
}

func (d *delivery) storePending(ctx context.Context, end eventCursor) (isStored bool, _ error) {
	return d.updateRow(ctx, "pending_height = $5, pending_position = $6", end.height, end.position)
}

// acknowledge records that the endpoint needs no event after d.start and up to end.
func (d *delivery) acknowledge(ctx context.Context, end eventCursor) error {
	assignments, values := "height = $5, position = $6", []any{end.height, end.position}
	if d.isLate {
		assignments = "late_height = $5, late_position = $6, late_heights = late_heights - int8multirange(int8range($7, $8))"
		values = append(values, d.start.getFirstOpenHeight(), end.getFirstOpenHeight())
	}
	_, err := d.updateRow(ctx, assignments+", pending_height = NULL, pending_position = NULL, failure_count = 0, last_error = NULL", values...)
	return err
}

// getFirstOpenHeight returns the lowest height that can have an event after c.
func (c eventCursor) getFirstOpenHeight() int64 {
	if c == makeEndCursor(c.height) {
		return c.height + 1
	}
	return c.height
}
