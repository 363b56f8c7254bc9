package logqueue

import (
	"bufio"
	"bytes"
	"io"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStalledReaderLosesOnlyExcessLines(t *testing.T) {
	reader, writer := io.Pipe()
	queue, line := New(writer), strings.Repeat("x", 1023)
	const capacity = maxQueuedBytes / 1024
	for range capacity + 5 {
		_, err := io.WriteString(queue, line+"\n")
		require.NoError(t, err)
	}
	require.EqualValues(t, 5, queue.CountDroppedLines())
	queue.Close([]byte("last\n"))
	scanner := bufio.NewScanner(reader)
	for range capacity {
		require.True(t, scanner.Scan())
		require.Equal(t, line, scanner.Text())
	}
	require.True(t, scanner.Scan())
	require.Equal(t, "last", scanner.Text())
}

// failingOutput returns errs in order, and takes one byte with the last of them.
type failingOutput struct {
	bytes.Buffer
	errs []error
}

func (o *failingOutput) Write(data []byte) (int, error) {
	if len(o.errs) == 0 {
		return o.Buffer.Write(data)
	}
	err := o.errs[0]
	if o.errs = o.errs[1:]; len(o.errs) == 0 {
		o.WriteByte(data[0])
		return 1, err
	}
	return 0, err
}

func TestLogResumesAfterFailuresOfTheOutput(t *testing.T) {
	output := &failingOutput{errs: []error{syscall.EPIPE, syscall.ENOSPC, syscall.EAGAIN}}
	queue := New(output)
	for _, line := range []string{"first\n", "second\n", "third\n"} {
		_, err := io.WriteString(queue, line)
		require.NoError(t, err)
	}
	queue.mutex.Lock()
	drained := queue.drained
	queue.mutex.Unlock()
	<-drained
	require.Equal(t, "third\n", output.String())
	require.EqualValues(t, 2, queue.CountDroppedLines())
}
