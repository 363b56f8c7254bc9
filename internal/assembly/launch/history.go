package launch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/objectstore"
)

const (
	// minRetainedHeights covers the heights that are sealed while a peer fetches a snapshot, which it
	// must then replay: about 8 minutes at the default block interval.
	minRetainedHeights = 10_000
	// defaultRetainedHeights applies to a node with an archive.
	defaultRetainedHeights = 100_000
)

// makeHistoryConfig returns the node's settings for sealed blocks. ctx ends the calls of its archive.
func makeHistoryConfig(ctx context.Context, directory *nodedir.Directory, committee *protocol.Committee) (replica.HistoryConfig, error) {
	config := &directory.Config
	history := replica.HistoryConfig{RetainedHeights: config.RetainedHeights, PrefersSnapshot: config.PreferSnapshot}
	if isRetentionIgnored(config) {
		history.RetainedHeights = 0
	}
	if err := checkRetention(config, committee.Development); err != nil || config.Archive == nil {
		return history, err
	}
	store, err := openObjectStore(ctx, directory)
	if err != nil {
		return history, fmt.Errorf("archive: %w", err)
	}
	history.RetainedHeights = cmp.Or(config.RetainedHeights, defaultRetainedHeights)
	history.Archive = segments.New(store, committee.GenesisHash, cmp.Or(config.Archive.SegmentHeights, segments.DefaultHeightCount))
	return history, nil
}

// isRetentionIgnored reports whether retained_heights would delete the last copies of sealed blocks (I17).
// A gateway may delete its own, once f+1 executors have confirmed theirs.
func isRetentionIgnored(config *nodedir.Config) bool {
	return config.Role == peer.Executor && config.RetainedHeights > 0 && config.Archive == nil
}

func checkRetention(config *nodedir.Config, isDevelopment bool) error {
	switch archive := config.Archive; {
	case archive != nil && archive.SegmentHeights > 0 && (!isDevelopment || archive.SegmentHeights > segments.DefaultHeightCount):
		return fmt.Errorf("archive.segment_heights=%d, expected at most %d, and only on a development network", archive.SegmentHeights, segments.DefaultHeightCount)
	case config.RetainedHeights == 0:
		return nil
	case !config.Role.HasState():
		return fmt.Errorf("retained_heights=%d on a %s, but only executors and gateways have that setting", config.RetainedHeights, config.Role)
	case config.RetainedHeights < minRetainedHeights && !isDevelopment:
		return fmt.Errorf("retained_heights=%d, expected 0 or at least %d", config.RetainedHeights, minRetainedHeights)
	}
	return nil
}

// openObjectStore checks the configuration but not the store, so that a node starts during an outage.
func openObjectStore(ctx context.Context, directory *nodedir.Directory) (objectstore.Store, error) {
	archive := directory.Config.Archive
	if (archive.Directory == "") == (archive.URL == "") {
		return nil, errors.New("expected either directory or url")
	}
	if archive.URL != "" {
		return openBucket(ctx, archive, directory.ResolvePath(archive.CredentialsFile))
	}
	if archive.Region != "" || archive.CredentialsFile != "" {
		return nil, errors.New("region or credentials_file is set, but a directory does not use them")
	}
	path, err := filepath.Abs(directory.ResolvePath(archive.Directory))
	if err != nil {
		return nil, err
	}
	// A link inside data/ is lost with it, and so is a directory inside the target of a linked data/.
	// The check is skipped while the archive hangs.
	for _, resolve := range []func(string) (string, error){filepath.Abs, fileio.ResolveLinks} {
		resolvedPath, pathErr := objectstore.ReadWithTimeout(ctx, func() (string, error) { return resolve(path) })
		dataPath, dataErr := resolve(directory.GetDataPath())
		if relative, err := filepath.Rel(dataPath, resolvedPath); errors.Join(pathErr, dataErr, err) == nil && filepath.IsLocal(relative) {
			return nil, fmt.Errorf("directory=%q is inside %s, which may be emptied", archive.Directory, dataPath)
		}
	}
	return objectstore.WithTimeouts(ctx, objectstore.Directory(path)), nil
}

func openBucket(ctx context.Context, archive *nodedir.Archive, credentialsPath string) (objectstore.Store, error) {
	load := func() (objectstore.Credentials, error) { return loadCredentials(credentialsPath) }
	_, err := load()
	if err != nil {
		return nil, err
	}
	return objectstore.NewBucket(ctx,
		objectstore.BucketConfig{URL: archive.URL, Region: archive.Region, LoadCredentials: load})
}

// loadCredentials reads the file at path, or the environment if path is empty.
func loadCredentials(path string) (credentials objectstore.Credentials, err error) {
	if path == "" {
		credentials = objectstore.Credentials{
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"),
			SessionToken: os.Getenv("AWS_SESSION_TOKEN"),
		}
	} else {
		err = fileio.ReadJSON(path, &credentials)
	}
	if err == nil && (credentials.AccessKeyID == "" || credentials.SecretAccessKey == "") {
		err = errors.New("url needs the keys in credentials_file, or in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")
	}
	return credentials, err
}
