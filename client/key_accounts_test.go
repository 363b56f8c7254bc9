package client_test

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/long"
)

// startListingGateway returns a gateway that answers ListKeyAccounts with listAccounts.
func startListingGateway(
	t *testing.T, ledger *ledgertest.Ledger,
	listAccounts func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error),
) string {
	const procedure = remintv1connect.StorefrontServiceListKeyAccountsProcedure
	mux := http.NewServeMux()
	mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, listAccounts))
	server := ledgertest.NewServer(mux)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// startOmittingGateway returns a gateway that lists no account of any key, in one page or in endless ones.
func startOmittingGateway(t *testing.T, ledger *ledgertest.Ledger, isEndless bool) string {
	return startListingGateway(t, ledger,
		func(_ context.Context, request *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
			response := &remintv1.ListKeyAccountsResponse{IndexedHeight: 1 << 32}
			if isEndless {
				response.NextCursor = map[bool]string{false: "1", true: "2"}[request.Page.Cursor == "1"]
			}
			return response, nil
		})
}

// signInWithAddedKey adds a new key to account 5, and returns the result of FindOrOpenAccount for it.
func signInWithAddedKey(t *testing.T, c *client.Client) (account uint64, err error) {
	payerKey, _ := c.DeriveDevelopmentKey(1)
	key := client.MakeAccountKey(client.GenerateKey().Public())
	submitExpecting(t, c, signOperation(t, c, 5, client.AddKey(key)), client.StatusOK, "")
	return c.FindOrOpenAccount(makeContext(t), 1, payerKey, key)
}

func TestOneHonestGatewayPreventsASecondAccount(t *testing.T) {
	for _, isEndless := range []bool{false, true} {
		ledger := ledgertest.NewWithRules(protocol.Rules4)
		gateways := []string{startOmittingGateway(t, ledger, isEndless), startGateway(t, ledger, ledgertest.Faults{})}
		// The honest gateway must not count as silent on a busy machine.
		c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		_, err = signInWithAddedKey(t, c)
		var unlinked *client.UnlinkedKeyError
		require.ErrorAs(t, err, &unlinked)
		require.EqualValues(t, 5, unlinked.Account)
		unusedKey := client.MakeAccountKey(client.GenerateKey().Public())
		require.NoError(t, openClient(t, ledger, gateways...).CheckKeyIsUnused(makeContext(t), unusedKey))
	}
}

func TestSilentGatewayDelaysASignUpByOneSilenceTimeout(t *testing.T) {
	const silenceTimeout = 2 * time.Second
	ledger := ledgertest.New()
	timeouts := make(chan time.Duration, 16)
	listNothing := func(ctx context.Context, _ *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		deadline, _ := ctx.Deadline()
		timeouts <- time.Until(deadline)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	gateways := []string{startGateway(t, ledger, ledgertest.Faults{}), startListingGateway(t, ledger, listNothing)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: silenceTimeout})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	for len(timeouts) == 0 {
		require.NoError(t, c.CheckKeyIsUnused(makeContext(t), client.MakeAccountKey(client.GenerateKey().Public())))
	}
	require.LessOrEqual(t, <-timeouts, silenceTimeout)
}

func TestKeyCheckThatEndsBeforeTheHonestListFails(t *testing.T) {
	ledger := ledgertest.New()
	ctx, cancel := context.WithCancel(makeContext(t))
	defer cancel()
	cancelCall := func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		time.AfterFunc(time.Second, cancel) // The other gateway has usually answered by then, and the check must fail in either case.
		<-ctx.Done()
		return nil, ctx.Err()
	}
	gateways := []string{startOmittingGateway(t, ledger, false), startListingGateway(t, ledger, cancelCall)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	require.ErrorIs(t, c.CheckKeyIsUnused(ctx, client.MakeAccountKey(client.GenerateKey().Public())), context.Canceled)
}

// A gateway's timer for the deadline of a request can fire before the client's.
func TestKeyCheckFailsIfTheHonestGatewayReportsItsDeadlineFirst(t *testing.T) {
	ledger := ledgertest.New()
	expireEarly := func(ctx context.Context, _ *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		deadline, _ := ctx.Deadline()
		ctx, cancel := context.WithDeadline(ctx, deadline.Add(-time.Second))
		defer cancel()
		<-ctx.Done()
		return nil, ctx.Err()
	}
	gateways := []string{startOmittingGateway(t, ledger, false), startListingGateway(t, ledger, expireEarly)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorIs(t, c.CheckKeyIsUnused(ctx, client.MakeAccountKey(client.GenerateKey().Public())), context.DeadlineExceeded)
}

func TestShortDeadlineOpensNoSecondAccount(t *testing.T) {
	ledger := ledgertest.NewWithRules(protocol.Rules4)
	listNothing := func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		<-t.Context().Done()
		return nil, t.Context().Err()
	}
	gateways := []string{startOmittingGateway(t, ledger, false), startListingGateway(t, ledger, listNothing)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	payerKey, _ := c.DeriveDevelopmentKey(1)
	key := client.MakeAccountKey(client.GenerateKey().Public())
	submitExpecting(t, c, signOperation(t, c, 5, client.AddKey(key)), client.StatusOK, "")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = c.FindOrOpenAccount(ctx, 1, payerKey, key)
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.NotContains(t, err.Error(), "submit")
}

func TestFalseListsAreProvenOnePageAtATime(t *testing.T) {
	const callCount, rowCount = 10, 100
	ledger := ledgertest.New()
	var listCount atomic.Uint64
	listFalseAccounts := func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		accounts, first := make([]uint64, rowCount), (listCount.Add(1)-1)*rowCount
		for index := range accounts {
			accounts[index] = first + uint64(index)
		}
		return &remintv1.ListKeyAccountsResponse{Accounts: accounts, IndexedHeight: 1 << 32}, nil
	}
	var pendingCount, excessCount atomic.Int64
	ledgerService := remintv1connect.NewLedgerServiceClient(http.DefaultClient, startGateway(t, ledger, ledgertest.Faults{}))
	const listProcedure = remintv1connect.StorefrontServiceListKeyAccountsProcedure
	const readProcedure = remintv1connect.LedgerServiceProveLatestProcedure
	mux := http.NewServeMux()
	mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
	mux.Handle(listProcedure, connect.NewUnaryHandlerSimple(listProcedure, listFalseAccounts))
	mux.Handle(readProcedure, connect.NewUnaryHandler(readProcedure,
		func(
			ctx context.Context, request *connect.Request[remintv1.ProveLatestRequest],
		) (*connect.Response[remintv1.ProveLatestResponse], error) {
			queryCount := int64(len(request.Msg.Queries))
			defer pendingCount.Add(-queryCount)
			if pendingCount.Add(queryCount) > 2*rowCount {
				excessCount.Add(1)
			}
			time.Sleep(50 * time.Millisecond)
			return ledgerService.ProveLatest(ctx, connect.NewRequest(request.Msg))
		}))
	server := ledgertest.NewServer(mux)
	server.Start()
	t.Cleanup(server.Close)
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{server.URL}, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error {
			return c.CheckKeyIsUnused(makeContext(t), client.MakeAccountKey(client.GenerateKey().Public()))
		})
	}
	require.NoError(t, calls.Wait())
	require.Zero(t, excessCount.Load(), "requests while over %d queries were pending", 2*rowCount)
}

func TestOnlyDishonestGatewaysOpenNoSecondAccount(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startOmittingGateway(t, ledger, false))
	payerKey, _ := c.DeriveDevelopmentKey(1)
	recoveryKey := client.GenerateKey()
	submitOperation := func(account uint64, operation client.Operation) {
		submitExpecting(t, c, signOperation(t, c, account, operation), client.StatusOK, "")
	}
	recoverAccount := func(operation client.Operation) {
		_, receipt, err := c.SubmitOperation(makeContext(t), 7, recoveryKey, operation)
		require.NoError(t, err)
		require.Equal(t, client.StatusOK, receipt.Status)
	}
	submitOperation(7, client.SetRecovery(client.MakeAccountKey(recoveryKey.Public()), time.Millisecond))
	recoverAccount(client.StartRecovery())
	ledger.SetClockOffset(time.Second)
	for account, giveKey := range map[uint64]func(client.PublicKey){
		5:                       func(key client.PublicKey) { submitOperation(5, client.AddKey(client.MakeAccountKey(key))) },
		6:                       func(key client.PublicKey) { submitOperation(6, client.RotateKey(key)) },
		7:                       func(key client.PublicKey) { recoverAccount(client.FinishRecovery(client.MakeAccountKey(key))) },
		ledgertest.AccountCount: func(key client.PublicKey) { submitOperation(8, client.CreateAccount(key)) },
	} {
		publicKey := client.GenerateKey().Public()
		key := client.MakeAccountKey(publicKey)
		// A stranger that holds the key before and after the account does not hide it.
		addAndRemoveKey(t, c, ledger, key, 1)
		giveKey(publicKey)
		addAndRemoveKey(t, c, ledger, key, 1)
		_, err := c.FindOrOpenAccount(makeContext(t), 1, payerKey, key)
		require.Equal(t, &client.UnlinkedKeyError{Key: key, Account: account}, err)
	}
}

func TestGatewayCannotHideTheActivationOfHolderLists(t *testing.T) {
	ledger := ledgertest.NewWithRules(protocol.Rules4)
	ledger.ActivateRules(protocol.Rules5)
	_, err := signInWithAddedKey(t, openClient(t, ledger, startOmittingGateway(t, ledger, false)))
	var unlinked *client.UnlinkedKeyError
	require.ErrorAs(t, err, &unlinked)
	require.EqualValues(t, 5, unlinked.Account)
}

// addAndRemoveKey makes account 9 a former holder of key, count times.
func addAndRemoveKey(t *testing.T, c *client.Client, ledger *ledgertest.Ledger, key client.AccountKey, count int) {
	for range count {
		ledger.Seal(signOperation(t, c, 9, client.AddKey(key)).Bytes(), signOperation(t, c, 9, client.RemoveKey(key)).Bytes())
	}
}

func TestFormerHoldersNeitherPreventASignUpNorHideAnAccount(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startOmittingGateway(t, ledger, false))
	key := client.MakeAccountKey(client.GenerateKey().Public())
	addAndRemoveKey(t, c, ledger, key, 257)
	require.NoError(t, c.CheckKeyIsUnused(makeContext(t), key))
	submitExpecting(t, c, signOperation(t, c, 5, client.AddKey(key)), client.StatusOK, "")
	require.Equal(t, &client.UnlinkedKeyError{Key: key, Account: 5}, c.CheckKeyIsUnused(makeContext(t), key))
}

// The honest gateway needs longer for its list than 8 silence timeouts, which is the timeout of a list. Its holders fill
// two pages, and the empty pages around them take so long that each of the two must restart the timer.
func TestSlowListOfFormerHoldersHidesNoAccountOfEarlierRules(t *testing.T) {
	long.SkipByDefault(t)
	const owner, gapPageCount, silenceTimeout = 300, 22, 2 * time.Second
	ledger := ledgertest.NewWithRules(protocol.Rules4)
	listAccounts := func(_ context.Context, request *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		time.Sleep(silenceTimeout / 5)
		pageIndex, _ := strconv.ParseUint(request.Page.Cursor, 10, 64) // The first cursor is empty.
		response := &remintv1.ListKeyAccountsResponse{NextCursor: fmt.Sprint(pageIndex + 1), IndexedHeight: 1 << 32}
		for account := range uint64(owner + 1) {
			if pageIndex == gapPageCount*(1+account/256+account/owner) {
				response.Accounts = append(response.Accounts, account)
			}
		}
		return response, nil
	}
	gateways := []string{startListingGateway(t, ledger, listAccounts), startOmittingGateway(t, ledger, false)}
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: gateways, SilenceTimeout: silenceTimeout, MaxStaleness: time.Hour})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	key := client.MakeAccountKey(client.GenerateKey().Public())
	ledger.Seal(signOperation(t, c, owner, client.AddKey(key)).Bytes())
	ledger.ActivateRules(protocol.Rules5)
	for account := range uint64(owner) {
		ledger.Seal(signOperation(t, c, account, client.AddKey(key)).Bytes(), signOperation(t, c, account, client.RemoveKey(key)).Bytes())
	}
	require.Equal(t, &client.UnlinkedKeyError{Key: key, Account: owner}, c.CheckKeyIsUnused(t.Context(), key))
}

// The timeout of a list is 8 silence timeouts, and the dishonest gateway would need 25 for the holders.
func TestOneHolderPerPageDoesNotProlongAKeyCheck(t *testing.T) {
	long.SkipByDefault(t)
	const holderCount, silenceTimeout = 50, time.Second
	ledger := ledgertest.New()
	var pageCount atomic.Uint64
	listOneHolder := func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		time.Sleep(silenceTimeout / 2)
		count := pageCount.Add(1)
		return &remintv1.ListKeyAccountsResponse{Accounts: []uint64{(count - 1) % holderCount}, NextCursor: fmt.Sprint(count)}, nil
	}
	gateways := []string{startGateway(t, ledger, ledgertest.Faults{}), startListingGateway(t, ledger, listOneHolder)}
	c, err := client.New(ledger.GenesisFile, client.Config{
		Gateways: gateways, PreferredCount: 1, SilenceTimeout: silenceTimeout, MaxStaleness: time.Hour,
	})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	key := client.MakeAccountKey(client.GenerateKey().Public())
	for account := range uint64(holderCount) {
		ledger.Seal(signOperation(t, c, account, client.AddKey(key)).Bytes(), signOperation(t, c, account, client.RemoveKey(key)).Bytes())
	}
	require.NoError(t, c.CheckKeyIsUnused(t.Context(), key))
	require.Less(t, pageCount.Load(), uint64(holderCount))
}

func TestSignUpRefusesAKeyWithTooManyHolders(t *testing.T) {
	long.SkipByDefault(t)
	const holderCount, chunkLength = 16_385, 113
	ledger := ledgertest.New()
	c := openClient(t, ledger, startOmittingGateway(t, ledger, false))
	publicKey := client.GenerateKey().Public()
	key := client.MakeAccountKey(publicKey)
	for range holderCount / chunkLength {
		transactions := make([]protocol.RawTransaction, chunkLength)
		for account := range transactions {
			transactions[account] = signOperation(t, c, uint64(account), client.CreateAccount(publicKey)).Bytes()
		}
		ledger.Seal(transactions...)
	}
	payerKey, _ := c.DeriveDevelopmentKey(1)
	_, err := c.FindOrOpenAccount(makeContext(t), 1, payerKey, key)
	require.ErrorIs(t, err, client.ErrTooManyHolders)
	rejectListing := func(context.Context, *remintv1.ListKeyAccountsRequest) (*remintv1.ListKeyAccountsResponse, error) {
		t.Error("the gateway's list was read before the limit was checked")
		return &remintv1.ListKeyAccountsResponse{IndexedHeight: 1 << 32}, nil
	}
	err = openClient(t, ledger, startListingGateway(t, ledger, rejectListing)).CheckKeyIsUnused(makeContext(t), key)
	require.ErrorIs(t, err, client.ErrTooManyHolders)
	submitExpecting(t, c, signOperation(t, c, 1, client.OpenAccount(key)), client.StatusOK, "")
	account, err := c.FindOrOpenAccount(makeContext(t), 1, payerKey, key)
	require.NoError(t, err)
	require.EqualValues(t, ledgertest.AccountCount+holderCount, account)
}

func TestOnlyDishonestGatewaysOpenNoSecondAccountForAKeyOfEarlierRules(t *testing.T) {
	ledger := ledgertest.NewWithRules(protocol.Rules4)
	var checkErr error
	if account, err := signInWithAddedKey(t, openClient(t, ledger, startOmittingGateway(t, ledger, false))); err == nil {
		checkErr = fmt.Errorf("the key of account 5 has opened account %d", account)
	}
	knownissue.ExpectFailure(t, checkErr)
}
