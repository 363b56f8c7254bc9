//go:build linux

package test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/objectstore"
)

var weedPath = flag.String("weed", "", "also test against the S3 server of the SeaweedFS binary at `PATH`")

const (
	accessKeyID, secretAccessKey = "remint", "test-secret"
	// The servers use blocks of ports above those of the networks.
	firstS3Port, s3PortCount, s3BlockCount = 27700, 10, 10
)

// archiveServer is an empty external archive.
type archiveServer struct {
	objectstore.Store
	// config is the archive member of a config.json.
	config        map[string]any
	stop, restart func()
	deleteObject  func(name string) error
}

func startDirectoryArchive(t *testing.T) archiveServer {
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	return archiveServer{
		Store: objectstore.Directory(directory), config: map[string]any{"directory": directory},
		deleteObject: func(name string) error { return os.Remove(filepath.Join(directory, name)) },
		stop:         func() { require.NoError(t, os.Rename(directory, directory+".unmounted")) },
		restart:      func() { require.NoError(t, os.Rename(directory+".unmounted", directory)) },
	}
}

// startSeaweedArchive starts SeaweedFS on loopback. Its outage leaves connections open and unanswered.
func startSeaweedArchive(t *testing.T) archiveServer {
	directory, basePort := t.TempDir(), lockPortBlock(t, firstS3Port, s3PortCount, s3BlockCount)
	identitiesPath, credentialsPath := filepath.Join(directory, "identities.json"), filepath.Join(directory, "credentials.json")
	require.NoError(t, errors.Join(
		os.WriteFile(identitiesPath, fmt.Appendf(nil, `{"identities": [{"name": "remint", "actions": ["Admin"], "credentials": [{"accessKey": %q, "secretKey": %q}]}]}`, accessKeyID, secretAccessKey), 0o600),
		os.WriteFile(credentialsPath, fmt.Appendf(nil, `{"access_key_id": %q, "secret_access_key": %q}`, accessKeyID, secretAccessKey), 0o600)))
	arguments := []string{
		"-logtostderr", "server", "-dir=" + directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0", "-s3", "-s3.config=" + identitiesPath, "-s3.port.iceberg=0",
		"-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+2*index), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+2*index+1))
	}
	command := exec.Command(*weedPath, arguments...)
	command.Dir, command.Env, command.SysProcAttr = directory, []string{"HOME=" + directory}, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	logPath := filepath.Join(directory, "weed.log")
	server := startProcess(t, command, logPath)

	address := fmt.Sprintf("127.0.0.1:%d", basePort)
	config := objectstore.BucketConfig{URL: "http://" + address + "/ledger/history"}
	config.LoadCredentials = func() (objectstore.Credentials, error) {
		return objectstore.Credentials{AccessKeyID: accessKeyID, SecretAccessKey: secretAccessKey}, nil
	}
	bucket, bucketErr := objectstore.NewBucket(t.Context(), config)
	admin, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(accessKeyID, secretAccessKey, ""), MaxRetries: 1})
	require.NoError(t, errors.Join(bucketErr, err))
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		if err = admin.MakeBucket(t.Context(), "ledger", minio.MakeBucketOptions{}); err == nil {
			break
		} else if server.hasExited() || time.Now().After(deadline) {
			t.Fatalf("create the bucket: %v; the log is:\n%s", err, readFile(t, logPath))
		}
	}
	return archiveServer{
		Store: bucket, config: map[string]any{"url": config.URL, "credentials_file": credentialsPath},
		deleteObject: func(name string) error {
			return admin.RemoveObject(t.Context(), "ledger", "history/"+name, minio.RemoveObjectOptions{})
		},
		stop: func() { server.sendSignal(syscall.SIGSTOP) }, restart: func() { server.sendSignal(syscall.SIGCONT) },
	}
}

// runWithEachArchive runs test once for each kind of store.
func runWithEachArchive(t *testing.T, test func(*testing.T, func(*testing.T) archiveServer)) {
	t.Parallel()
	t.Run("directory", func(t *testing.T) { test(t, startDirectoryArchive) })
	t.Run("s3", func(t *testing.T) {
		if *weedPath == "" {
			t.Skip("-weed is not set")
		}
		test(t, startSeaweedArchive)
	})
}

func writeObject(store objectstore.Store, name string, data []byte, finalErr error) error {
	return store.WriteObject(name, func(writer io.Writer) error {
		_, err := writer.Write(data)
		return errors.Join(err, finalErr)
	})
}

func listObjects(t *testing.T, store objectstore.Store, directory string) (names []string) {
	require.NoError(t, store.ListObjects(directory, func(name string) { names = append(names, name) }))
	return slices.Sorted(slices.Values(names))
}

func TestArchiveStoreSemantics(t *testing.T) {
	runWithEachArchive(t, func(t *testing.T, startArchive func(*testing.T) archiveServer) {
		// The object takes several parts of an upload.
		store, data := startArchive(t), make([]byte, 20<<20)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never returns an error.
		require.NoError(t, errors.Join(writeObject(store, "a/b/large", data, nil), writeObject(store, "a/short", data[:5], nil), writeObject(store, "ab/empty", nil, nil)))
		for _, cause := range []error{io.ErrNoProgress, io.ErrUnexpectedEOF, io.EOF} {
			if err := writeObject(store, "a/short", data[1:], cause); !errors.Is(err, cause) {
				t.Errorf("a failed write gives error %v, expected %v", err, cause)
			}
		}
		expectBytes := func(expected []byte) func([]byte, error) {
			return func(actual []byte, err error) {
				t.Helper()
				if err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("read %d bytes with error %v, expected %d others", len(actual), err, len(expected))
				}
			}
		}
		expectBytes(data[7<<20 : 9<<20])(store.ReadRange("a/b/large", 7<<20, 2<<20))
		expectBytes(data[len(data)-9:])(store.ReadSuffix("a/b/large", 9))
		expectBytes(data[:1])(store.ReadRange("a/short", 0, 1))
		expectBytes(data[3:5])(store.ReadRange("a/short", 3, 9))
		expectBytes(data[:5])(store.ReadSuffix("a/short", 9))
		expectBytes(nil)(store.ReadRange("a/short", 7, 9))
		expectBytes(nil)(store.ReadSuffix("ab/empty", 9))
		if _, err := store.ReadSuffix("a/absent", 9); !errors.Is(err, objectstore.ErrNotFound) {
			t.Errorf("an absent object gives error %v, expected ErrNotFound", err)
		}
		if names := append(listObjects(t, store, "a"), listObjects(t, store, "c")...); !slices.Equal(names, []string{"a/b/large", "a/short"}) {
			t.Errorf("listed %v, expected the two objects below a", names)
		}
	})
}
