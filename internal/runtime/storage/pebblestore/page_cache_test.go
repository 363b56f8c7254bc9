package pebblestore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type openRecordingFS struct {
	vfs.FS
	openedPaths []string
}

func (f *openRecordingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err == nil && name != "" {
		f.openedPaths = append(f.openedPaths, name)
	}
	return file, err
}

func TestNewBlobFileEvictsTheOldestOneUnlessDeleted(t *testing.T) {
	recorder := &openRecordingFS{FS: vfs.NewMem()}
	files := &pageRecyclingFS{FS: recorder}
	for index := range cachedBlobFileCount + 3 {
		for _, extension := range []string{".sst", blobExtension} {
			file, err := files.Create(fmt.Sprint(index, extension), vfs.WriteCategoryUnspecified)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		if index == 1 {
			require.NoError(t, files.Remove("1.blob"))
		}
	}
	require.Equal(t, []string{"0.blob", "2.blob"}, recorder.openedPaths)
}
