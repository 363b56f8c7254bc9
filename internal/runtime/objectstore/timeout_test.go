package objectstore

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// hungStore blocks each call until released is closed.
type hungStore struct{ released chan struct{} }

func (s hungStore) waitForRelease() error {
	<-s.released
	return io.ErrClosedPipe
}

func (s hungStore) WriteObject(string, func(io.Writer) error) error { return s.waitForRelease() }
func (s hungStore) ReadRange(string, int64, int) ([]byte, error)    { return nil, s.waitForRelease() }
func (s hungStore) ReadSuffix(string, int) ([]byte, error)          { return nil, s.waitForRelease() }
func (s hungStore) ListObjects(string, func(string)) error          { return s.waitForRelease() }

func writeText(writer io.Writer) error {
	_, err := io.WriteString(writer, "text")
	return err
}

func listCallErrors(store Store) []error {
	_, rangeErr := store.ReadRange("a", 0, 1)
	_, suffixErr := store.ReadSuffix("a", 1)
	return []error{rangeErr, suffixErr, store.ListObjects("a", func(string) {}), store.WriteObject("a", writeText)}
}

func TestHungCallsEndAtTheirTimeoutAndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hung := hungStore{make(chan struct{})}
		defer close(hung.released)
		ctx, cancel := context.WithCancel(t.Context())
		store, startedAt := WithTimeouts(ctx, hung), time.Now()
		for _, err := range listCallErrors(store) {
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		time.AfterFunc(time.Second, cancel)
		for _, err := range listCallErrors(store) {
			require.ErrorIs(t, err, context.Canceled)
		}
		require.Equal(t, 3*readTimeout+progressTimeout+time.Second, time.Since(startedAt))
	})
}

func TestTimeoutsKeepTheResultsOfADirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := WithTimeouts(t.Context(), Directory(t.TempDir()))
		require.NoError(t, store.WriteObject("d/slow", func(writer io.Writer) error {
			for range 2 {
				time.Sleep(progressTimeout * 3 / 4)
				require.NoError(t, writeText(writer))
			}
			return nil
		}))
		require.ErrorIs(t, store.WriteObject("d/failed", func(writer io.Writer) error {
			require.NoError(t, writeText(writer))
			return io.EOF
		}), io.EOF)
		var names []string
		require.NoError(t, store.ListObjects("d", func(name string) { names = append(names, name) }))
		require.Equal(t, []string{"d/slow"}, names)
		data, err := store.ReadRange("d/slow", 2, 4)
		require.NoError(t, err)
		require.Equal(t, "xtte", string(data))
		_, err = store.ReadSuffix("d/failed", 1)
		require.ErrorIs(t, err, ErrNotFound)
	})
}
