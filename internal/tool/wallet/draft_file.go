package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

const draftFileVersion = 1

// draftFile holds only the signed bytes, so that no edited field can mislead a signer.
type draftFile struct {
	Version int    `json:"version"`
	Draft   []byte `json:"draft"`
}

// Draft is a draft with the path of its file.
type Draft struct {
	*client.Draft
	path string
}

// ReadDraftFile returns the draft at path, for the network of ledger.
func ReadDraftFile(ledger *client.Client, path string) (*Draft, error) {
	var saved draftFile
	err := fileio.ReadJSON(path, &saved)
	if err != nil {
		return nil, fmt.Errorf("%w: expected a file that --draft saved", err)
	}
	if saved.Version != draftFileVersion {
		return nil, fmt.Errorf("draft file %s has version=%d, expected %d", path, saved.Version, draftFileVersion)
	}
	draft, err := ledger.ParseDraft(saved.Draft)
	if err != nil {
		return nil, fmt.Errorf("draft file %s: %w", path, err)
	}
	return &Draft{draft, path}, nil
}

// lockDraftFile waits until no other command changes the draft at path. The caller reads it afterwards, and calls releaseLock.
func lockDraftFile(ctx context.Context, path string) (*os.File, error) {
	target, err := resolveTarget(path)
	if err != nil {
		return nil, err
	}
	lock, err := acquireLock(ctx, target+".lock", false)
	if errors.Is(err, errLocked) {
		return nil, fmt.Errorf("another command is changing draft %s, so this one changed nothing: %w", path, ctx.Err())
	}
	return lock, err
}

func (d *Draft) writeFile() error {
	return replaceJSON(d.path, draftFile{draftFileVersion, d.Bytes()}, 0o644)
}

func (d *Draft) decodeEnvelope() *protocol.Transaction {
	envelope, _ := protocol.RawTransaction(d.Bytes()).DecodeEnvelope() // A Draft is well-formed.
	return &envelope
}

// draftKey is a key that must sign a draft.
type draftKey struct {
	Account   uint64            `json:"account"`
	Nonce     uint64            `json:"nonce"`
	Key       client.AccountKey `json:"key"`
	HasSigned bool              `json:"signed"`
}

func (d *Draft) listKeys() (keys []draftKey) {
	envelope := d.decodeEnvelope()
	statement := envelope.MakeSenderStatement()
	for _, party := range envelope.Atomic.Parties {
		for _, signature := range party.Signatures {
			keys = append(keys, draftKey{party.Account, party.Nonce, signature.Key, signature.Verify(statement)})
		}
	}
	return keys
}

func (d *Draft) formatContent(isJSON bool) string {
	if isJSON {
		return d.formatJSON()
	}
	text := "draft: expiry=" + d.Expiry().UTC().Format(time.RFC3339)
	sponsor, ok := d.Sponsor()
	if ok {
		text += fmt.Sprintf(" sponsor=%d", sponsor)
	}
	for index, step := range d.Steps() {
		text += fmt.Sprintf("\n  operation %d: %s", index, formatOperation(step.Account, &step.Operation, nil))
	}
	for _, key := range d.listKeys() {
		text += fmt.Sprintf("\n  signer: account=%d nonce=%d key=%s signed=%t",
			key.Account, key.Nonce, key.Key, key.HasSigned)
	}
	return text
}

func (d *Draft) formatJSON() string {
	var operations []json.RawMessage
	for _, step := range d.Steps() {
		fields := step.Operation.AppendJSONFields(fmt.Appendf(nil, `{"account":%d,`, step.Account))
		operations = append(operations, append(fields, '}'))
	}
	members := map[string]any{"expiry_ms": d.Expiry().UnixMilli(), "operations": operations, "signers": d.listKeys()}
	sponsor, ok := d.Sponsor()
	if ok {
		members["sponsor"] = sponsor
	}
	text, _ := json.Marshal(members) // Every member is valid JSON.
	return string(text)
}
