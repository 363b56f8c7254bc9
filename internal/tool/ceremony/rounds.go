package ceremony

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
)

// Rounds is a key generation whose messages are files in a shared directory.
type Rounds struct {
	ID      protocol.Hash
	Session *dkg.Session
	path    string
	// addresses holds the address of each participant, by node key.
	addresses map[eddsa.PublicKey]string
}

// openSession starts the session of config and applies the rounds that are closed.
func (r *Rounds) openSession(config dkg.Config) (err error) {
	if r.Session, err = dkg.NewSession(config); err != nil {
		return err
	}
	for r.Session.Round() != dkg.Finished {
		var messages []dkg.Message
		closedPath := r.getRoundPath() + ".json"
		if _, err := readSharedFile(closedPath, maxListFileBytes, &messages); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		if err := r.Session.CloseRound(messages); err != nil {
			return fmt.Errorf("%s: %w", closedPath, err)
		}
	}
	return nil
}

// getRoundPath returns the directory of the open round.
func (r *Rounds) getRoundPath() string {
	return filepath.Join(r.path, fmt.Sprintf("%d-%s", r.Session.Round()+1, r.Session.Round()))
}

func (r *Rounds) getMessagePath(sender int) string {
	return filepath.Join(r.getRoundPath(), peer.ID{Role: peer.Consensus, Index: sender}.String()+".json")
}

// CollectMessages returns the valid messages of the open round, and for each other consensus node
// the reason why it has none.
func (r *Rounds) CollectMessages() (valid []dkg.Message, faults []error) {
	if r.Session.Round() == dkg.Finished {
		return nil, nil
	}
	senders := r.Session.ListSenders()
	messages, readErrors := make([]dkg.Message, len(senders)), make([]error, len(senders))
	parallel.ForEach(len(senders), func(sender int) { messages[sender], readErrors[sender] = r.readMessage(sender) })
	for sender, err := range readErrors {
		if err == nil {
			valid = append(valid, messages[sender])
		} else {
			faults = append(faults, fmt.Errorf("%s at %q: %w", peer.ID{Role: peer.Consensus, Index: sender}, r.addresses[senders[sender]], err))
		}
	}
	return valid, faults
}

func (r *Rounds) readMessage(sender int) (message dkg.Message, err error) {
	switch _, err := readSharedFile(r.getMessagePath(sender), maxNodeFileBytes, &message); {
	case errors.Is(err, fs.ErrNotExist):
		return message, errors.New("no message")
	case err != nil:
		return message, err
	case message.Sender != sender:
		return message, fmt.Errorf("sender=%d, expected %d", message.Sender, sender)
	}
	return message, r.Session.CheckMessage(message)
}

// closeRound calls writeOutcome before it records the last round.
func (r *Rounds) closeRound(messages []dkg.Message, writeOutcome func() error) error {
	if r.Session.Round() == dkg.Finished {
		return errors.New("the ceremony is finished: all rounds are closed")
	}
	closedPath := r.getRoundPath() + ".json"
	if err := r.Session.CloseRound(messages); err != nil {
		return err
	}
	if r.Session.Round() == dkg.Finished {
		if err := writeOutcome(); err != nil {
			return err
		}
	}
	return fileio.WriteJSON(closedPath, messages, 0o644)
}

// publishMessage writes the message of node for the open round, which it records first.
func (r *Rounds) publishMessage(node *nodedir.Directory) (string, error) {
	var message dkg.Message
	recordPath := node.ResolvePath(fmt.Sprintf("ceremony-%s-%s.json", r.ID, r.Session.Round()))
	err := fileio.ReadJSON(recordPath, &message)
	if errors.Is(err, fs.ErrNotExist) {
		if message, err = r.Session.MakeMessage(node.Identity.NodeKey); err == nil {
			err = fileio.WriteJSON(recordPath, message, 0o600)
		}
	}
	if err != nil {
		return "", err
	}
	if err := r.Session.CheckMessage(message); err != nil {
		return "", fmt.Errorf("a closed round changed after this node signed %s, so this ceremony must be abandoned: %w", recordPath, err)
	}
	path := r.getMessagePath(message.Sender)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return "", err
	}
	return path, fileio.WriteJSON(path, message, 0o644)
}
