package wallet

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
)

// A receipt file has amountsFileVersion if it has Amounts, and stepsFileVersion if it also has StepAmounts.
const (
	plainFileVersion   = 1
	amountsFileVersion = 2
	stepsFileVersion   = 3
)

// receiptFile holds only what is verified, so that no edited field can mislead a reader.
type receiptFile struct {
	Version     int    `json:"version"`
	Transaction []byte `json:"transaction"`
	Receipt     []byte `json:"receipt"`
	Amounts     []byte `json:"amounts,omitempty"`
	// StepAmounts has the proof, or nil, for each operation of an atomic transaction.
	StepAmounts [][]byte `json:"step_amounts,omitempty"`
}

func makeReceiptFile(event client.Event) receiptFile {
	saved := receiptFile{
		Version: plainFileVersion, Transaction: event.Transaction.Bytes(), Receipt: event.Receipt.Proof,
	}
	if event.AmountsProof == nil {
		return saved
	}
	saved.Version, saved.Amounts = amountsFileVersion, event.AmountsProof
	for _, step := range event.Steps {
		saved.Version, saved.StepAmounts = stepsFileVersion, append(saved.StepAmounts, step.AmountsProof)
	}
	return saved
}

func (f *receiptFile) verifyProofs(ledger *client.Client) (client.Event, error) {
	event, err := ledger.VerifyTransaction(f.Transaction, f.Receipt)
	if err != nil || f.Version == plainFileVersion {
		return event, err
	}
	if len(f.StepAmounts) != len(event.Steps) {
		return event, fmt.Errorf("step_amounts has %d proofs, expected %d", len(f.StepAmounts), len(event.Steps))
	}
	err = ledger.VerifyAmounts(&event, f.Amounts)
	for index, proof := range f.StepAmounts {
		if err == nil && event.Steps[index].HasProvableAmounts() {
			err = ledger.VerifyAmounts(&event.Steps[index], proof)
		}
	}
	return event, err
}

// checkReceiptPath rejects a path before anything is sent. An existing file may be a key.
func checkReceiptPath(path string) error {
	if path == "" {
		return nil
	}
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--receipt %s exists or is not accessible: choose another file name", path)
	}
	if _, err := os.Stat(filepath.Dir(path)); err != nil {
		return fmt.Errorf("--receipt %s: %w: create that directory first", path, err)
	}
	return nil
}

// writeReceiptFile saves event, unless path is empty. It replaces only a receipt of the same transaction.
func writeReceiptFile(path string, event client.Event) error {
	err := checkReceiptPath(path)
	if saved := new(receiptFile); err != nil && fileio.ReadJSON(path, saved) == nil && bytes.Equal(saved.Transaction, event.Transaction.Bytes()) {
		if saved.Amounts != nil {
			return nil // It has every proof, which event may lack.
		}
		err = nil
	}
	if err == nil && path != "" {
		err = replaceJSON(path, makeReceiptFile(event), 0o644)
	}
	if err != nil {
		return fmt.Errorf("save the receipt: %w; fetch it again with `remint wallet lookup %s --receipt FILE`", err, event.Transaction.ID())
	}
	return nil
}

// VerifyReceipt prints the outcome that the receipt file at path proves. It needs no session.Ledger.
func VerifyReceipt(session *Session, genesisPath, path string) error {
	event, err := verifyReceiptFile(genesisPath, path)
	if err != nil {
		return err
	}
	return session.printLine(formatEvent(event, session.IsJSON))
}

func verifyReceiptFile(genesisPath, path string) (event client.Event, err error) {
	genesis, err := os.ReadFile(genesisPath)
	if err != nil {
		return event, fmt.Errorf("read genesis: %w", err)
	}
	ledger, err := client.New(genesis, client.Config{})
	if err != nil {
		return event, fmt.Errorf("%s: %w", genesisPath, err)
	}
	defer ledger.Close()
	var saved receiptFile
	if err := fileio.ReadJSON(path, &saved); err != nil {
		return event, fmt.Errorf("%w: expected a file that --receipt saved", err)
	}
	if saved.Version < plainFileVersion || saved.Version > stepsFileVersion {
		return event, fmt.Errorf("receipt file %s has version=%d, expected %d to %d",
			path, saved.Version, plainFileVersion, stepsFileVersion)
	}
	event, err = saved.verifyProofs(ledger)
	if err != nil {
		return event, fmt.Errorf("%s: %w: the file was altered, or %s belongs to another network", path, err, genesisPath)
	}
	return event, nil
}
