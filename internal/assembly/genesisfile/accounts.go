package genesisfile

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

// An accounts file is accountsHeader, then per account its public key and big-endian balance.
const (
	accountsHeader = "remint accounts 1\n"
	keyBytes       = len(eddsa.PublicKey{})
	accountBytes   = keyBytes + 8
	// groupAccounts is the number of accounts that one core derives or encodes at a time.
	groupAccounts = 4096
)

// makeDerivingReader returns the reader of the accounts of a development genesis.
func makeDerivingReader(genesis *protocol.Genesis) market.AccountReader {
	return func(first uint64, accounts []contract.Account) error {
		for index := range accounts {
			key := devkeys.DeriveAccountKey(genesis.DevelopmentSeed, first+uint64(index))
			accounts[index] = contract.Account{PublicKey: key.Public(), Balance: devkeys.AccountBalance}
		}
		return nil
	}
}

// DeriveAccounts returns the accounts of a development genesis.
func DeriveAccounts(genesis *protocol.Genesis) []contract.Account {
	accounts, read := make([]contract.Account, genesis.AccountCount), makeDerivingReader(genesis)
	parallel.ForEach((len(accounts)+groupAccounts-1)/groupAccounts, func(group int) {
		start := group * groupAccounts
		_ = read(uint64(start), accounts[start:min(start+groupAccounts, len(accounts))]) // Derivation never fails.
	})
	return accounts
}

// WriteAccounts writes the accounts file at path.
func WriteAccounts(path string, accounts []contract.Account) error {
	return streamAccounts(path, uint64(len(accounts)), market.MakeGenesis(accounts, false).ReadAccounts)
}

// WriteDerivedAccounts is WriteAccounts of DeriveAccounts, in bounded memory.
func WriteDerivedAccounts(path string, genesis *protocol.Genesis) error {
	return streamAccounts(path, genesis.AccountCount, makeDerivingReader(genesis))
}

func streamAccounts(path string, accountCount uint64, read market.AccountReader) error {
	emitGroups := func(_ context.Context, emit func(uint64) bool) error {
		for first := uint64(0); first < accountCount && emit(first); {
			first += groupAccounts
		}
		return nil
	}
	encodeGroup := func(first uint64) ([]byte, error) {
		accounts := make([]contract.Account, min(groupAccounts, accountCount-first))
		err := read(first, accounts)
		data := make([]byte, 0, accountBytes*len(accounts))
		for _, account := range accounts {
			data = binary.BigEndian.AppendUint64(append(data, account.PublicKey[:]...), account.Balance)
		}
		return data, err
	}
	return fileio.StreamAtomically(path, 0o644, func(file io.Writer) error {
		if _, err := io.WriteString(file, accountsHeader); err != nil {
			return err
		}
		return parallel.MapOrdered(context.Background(), emitGroups, encodeGroup, func(data []byte) error {
			_, err := file.Write(data)
			return err
		})
	})
}

// ReadAccounts reads the whole accounts file at path.
func ReadAccounts(path string) ([]contract.Account, error) {
	accountCount, read, err := openAccounts(path)
	if err != nil {
		return nil, err
	}
	accounts := make([]contract.Account, accountCount)
	return accounts, read(0, accounts)
}

// openAccounts checks the header and the length of the accounts file at path.
func openAccounts(path string) (accountCount uint64, read market.AccountReader, err error) {
	information, err := os.Stat(path)
	if err != nil {
		return 0, nil, fmt.Errorf("read accounts: %w", err)
	}
	header, bodyBytes := make([]byte, len(accountsHeader)), information.Size()-int64(len(accountsHeader))
	if err := readFileAt(path, header, 0); err != nil && !errors.Is(err, io.EOF) {
		return 0, nil, err
	}
	if string(header) != accountsHeader || bodyBytes%int64(accountBytes) != 0 {
		return 0, nil, fmt.Errorf("%s is not an accounts file: expected the header %q and %d bytes per account", path, accountsHeader, accountBytes)
	}
	return uint64(bodyBytes) / uint64(accountBytes), func(first uint64, accounts []contract.Account) error {
		data := make([]byte, len(accounts)*accountBytes)
		err := readFileAt(path, data, int64(len(accountsHeader))+int64(first)*int64(accountBytes))
		for index := range accounts {
			record := data[index*accountBytes:]
			accounts[index] = contract.Account{PublicKey: eddsa.PublicKey(record), Balance: binary.BigEndian.Uint64(record[keyBytes:])}
		}
		return err
	}, nil
}

func readFileAt(path string, data []byte, offset int64) error {
	file, err := os.Open(path)
	if err == nil {
		defer file.Close()
		_, err = file.ReadAt(data, offset)
	}
	if err != nil {
		return fmt.Errorf("read accounts: %w", err)
	}
	return nil
}
