package client_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/wire"
)

// forkLedger returns a client of a clone's gateway that has verified a receipt of the original at the clone's latest height.
func forkLedger(t *testing.T) (c *client.Client, receipt *client.Receipt) {
	original, clone := ledgertest.New(), ledgertest.New()
	require.Equal(t, original.GenesisFile, clone.GenesisFile)
	c = openClient(t, clone, startGateway(t, clone, ledgertest.Faults{}))
	transaction := signOperation(t, c, 1, client.Transfer(2, 5))
	receipt, err := c.VerifyReceipt(transaction.ID(), original.Seal(transaction.Bytes())[0])
	require.NoError(t, err)
	clone.Seal()
	return c, receipt
}

func TestEveryCallReportsTwoSealsOfOneHeightAsAFork(t *testing.T) {
	calls := map[string]func(*client.Client) error{
		"Read": func(c *client.Client) error {
			_, err := c.Read(makeContext(t), client.QueryAccount(1))
			return err
		},
		"GetStatus": func(c *client.Client) error {
			_, err := c.GetStatus(makeContext(t))
			return err
		},
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			c, receipt := forkLedger(t)
			err := call(c)
			fork, isFork := errors.AsType[*client.ForkError](err)
			require.True(t, isFork, "error is %v, expected a ForkError", err)
			require.NotErrorIs(t, err, client.ErrInvalidProof)
			require.Equal(t, receipt.Height, fork.Height)
			require.NotEqual(t, fork.Seals[0].ResultID, fork.Seals[1].ResultID)
			for _, forked := range fork.Seals {
				var seal protocol.Seal
				require.NoError(t, wire.Decode(forked.Encoding, &seal))
				require.NoError(t, c.Genesis().Signatures().VerifySeal(&seal))
				require.Equal(t, fork.Height, seal.Header.Height)
				require.Equal(t, forked.ResultID, seal.Header.ComputeID())
			}

			_, err = c.VerifyReceipt(receipt.TransactionID, receipt.Proof)
			require.ErrorIs(t, err, fork)
			_, err = c.GetReceipt(makeContext(t), receipt.TransactionID)
			require.ErrorIs(t, err, fork)
			_, err = c.Submit(makeContext(t), signOperation(t, c, 1, client.Transfer(2, 6)))
			require.ErrorIs(t, err, fork)
		})
	}
}

func TestSubmissionReportsAFork(t *testing.T) {
	original, clone := ledgertest.New(), ledgertest.New()
	c := openClient(t, clone, startGateway(t, clone, ledgertest.Faults{}))
	transaction := signOperation(t, c, 1, client.Transfer(2, 5))
	_, err := c.VerifyReceipt(transaction.ID(), original.Seal(transaction.Bytes())[0])
	require.NoError(t, err)
	_, err = c.Submit(makeContext(t), signOperation(t, c, 3, client.Transfer(2, 6)))
	require.ErrorAs(t, err, new(*client.ForkError))
}

func TestForgedSealOfAVerifiedHeightIsNoFork(t *testing.T) {
	c, receipt := forkLedger(t)
	var forged protocol.Receipt
	require.NoError(t, wire.Decode(receipt.Proof, &forged))
	forged.Seal.Header.TimeMs++
	_, err := c.VerifyReceipt(receipt.TransactionID, wire.Encode(&forged))
	require.ErrorIs(t, err, client.ErrInvalidProof)
	_, err = c.VerifyReceipt(receipt.TransactionID, receipt.Proof)
	require.NoError(t, err)
}
