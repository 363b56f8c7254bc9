package nodedir

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/remint/remint/internal/protocol"
)

// maxSenderCopies bounds the copies that one consensus node can store for an epoch. It sends another only if a quorum
// has replaced its approval, or a faulty dealer the outcome of a resharing.
const maxSenderCopies = 8

// listCopies returns the files of changes with prefix and suffix, oldest first.
func (d *Directory) listCopies(prefix, suffix string) (files []os.FileInfo) {
	entries, _ := os.ReadDir(d.ResolvePath(changesName)) // The directory exists only after a change.
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), prefix) || !strings.HasSuffix(entry.Name(), suffix) {
			continue
		}
		if info, err := entry.Info(); err == nil {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b os.FileInfo) int {
		return cmp.Or(a.ModTime().Compare(b.ModTime()), strings.Compare(a.Name(), b.Name()))
	})
	return files
}

// AddCopy syncs content as the copy that the consensus node with senderIndex has sent of the change that starts epoch.
// If that change is a resharing and takes effect, its copies are kept until the next one.
func (d *Directory) AddCopy(epoch uint64, changeData []byte, senderIndex int, content []byte) error {
	suffix := fmt.Sprint("-", senderIndex, copySuffix)
	err := d.writeChangeFile(makeChangeName(epoch, changeData, suffix), content)
	files := d.listCopies(fmt.Sprint(epoch, "-"), suffix)
	for _, file := range files[:max(len(files)-maxSenderCopies, 0)] {
		err = errors.Join(err, os.Remove(d.getChangePath(file.Name())))
	}
	return err
}

// ReadCopy returns one of the copies of a change, or nil. The senders' copies can differ, and choice selects among them.
func (d *Directory) ReadCopy(epoch uint64, changeID protocol.Hash, choice int) []byte {
	files := d.listCopies(fmt.Sprintf("%d-%s-", epoch, changeID), copySuffix)
	if len(files) == 0 {
		return nil
	}
	content, _ := os.ReadFile(d.getChangePath(files[choice%len(files)].Name())) // The requester asks again.
	return content
}
