package backoffice

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/remint/remint/client"
)

const progressLogInterval = 10 * time.Second

// Index follows one network into one database.
type Index struct {
	Ledger   *client.Client
	Database Database
	Logger   *slog.Logger
	// SkipsPrunedHeights lets an index that has been ready continue after heights that all gateways lack.
	SkipsPrunedHeights bool
	Endpoints          []Endpoint

	// confirmationTimeout, if not 0, replaces defaultConfirmationTimeout.
	confirmationTimeout time.Duration
}

func (x *Index) newSource() source {
	return source{ledger: x.Ledger, confirmationTimeout: cmp.Or(x.confirmationTimeout, defaultConfirmationTimeout)}
}

// Run creates the tables if necessary, and then updates them and sends webhooks until ctx ends. After its first
// connection, it returns only an error that no retry can repair.
func (x *Index) Run(ctx context.Context) error {
	if err := x.Database.checkPooling(ctx); err != nil {
		return err
	}
	err := x.Database.withConnection(ctx, func(connection *session) error {
		if err := createSchema(ctx, connection, x.Ledger.Genesis()); err != nil {
			return err
		}
		_, err := readProgress(ctx, connection, x.Ledger.Genesis())
		return err
	})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range x.Endpoints {
		group.Go(func() error { return x.sendWebhooks(ctx, &x.Endpoints[index]) })
	}
	group.Go(func() error {
		w := &writer{Index: x, progressLog: rate.Sometimes{Interval: progressLogInterval}, stagingRenewal: rate.Sometimes{Interval: stagingRenewalInterval}}
		return retryUntilPermanent(ctx, x.Logger, func() error {
			return x.Database.withConnection(ctx, func(connection *session) error { return w.runSession(ctx, connection) })
		})
	})
	return group.Wait()
}
