package launch

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/resources"
)

// trialDuration lets the role's first timers and writes run.
const trialDuration = 200 * time.Millisecond

// RunTrial tests whether this binary can run the node in directory, which may be running. It loads the node's
// configuration, keys and epochs, and changes none of its files. It then runs the same role briefly in the empty
// directory at scratchPath, with new keys on a network of its own, where it contacts nobody.
func RunTrial(ctx context.Context, directory *nodedir.Directory, scratchPath string, options Options) error {
	err := checkDirectory(ctx, directory, &options)
	if err != nil {
		return err
	}
	scratch, err := writeTrialDirectory(scratchPath, directory.Config.Role)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	errFinished := errors.New("the trial has finished")
	startRole := options.Start
	options.TraceDirectory, options.IntactNodeCount, options.LatestEpoch = "", nil, nil
	options.LogLevel = slog.LevelError
	options.StateCacheMebibytes = resources.MinStateCacheBytes >> 20
	options.Start = func(env node.Env, config roles.Config) (roles.Running, error) {
		env.After(trialDuration, func() { cancel(errFinished) })
		return startRole(env, config)
	}
	err = runNode(ctx, scratch, options, new(atomic.Pointer[runningNode]))
	if err == nil && !errors.Is(context.Cause(ctx), errFinished) {
		return errors.New("the trial was interrupted")
	}
	return err
}

func checkDirectory(ctx context.Context, directory *nodedir.Directory, options *Options) error {
	err := errors.Join(directory.Validate(), directory.CheckKeysRestrictable())
	if err != nil {
		return err
	}
	committee, err := directory.LoadCommittee()
	if err != nil {
		return err
	}
	_, err = planNode(ctx, directory, committee, options)
	return errors.Join(err, committee.GetVersions().CheckImplemented())
}

// writeTrialDirectory creates a node of role on a development network whose members have no addresses.
func writeTrialDirectory(path string, role peer.Role) (*nodedir.Directory, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, fmt.Errorf("read the scratch directory: %w", err)
	}
	if len(entries) > 0 {
		return nil, fmt.Errorf("the scratch directory %s has %d entries, expected none", path, len(entries))
	}
	var secret protocol.Hash
	_, _ = rand.Read(secret[:]) // It never returns an error.
	size := devkeys.Size{Clusters: 1, ClusterSize: 4, Consensus: 4, Executors: 4, Verifiers: 4}
	genesis, identities := devkeys.Deal(secret, size)
	genesis.TimeMs, genesis.AccountCount = uint64(time.Now().UnixMilli()), 1
	self := peer.ID{Role: role}
	directory := &nodedir.Directory{
		Path: path, Identity: identities[self],
		Config: nodedir.Config{Role: role, GenesisFile: genesisfile.GenesisName, Listen: "127.0.0.1:0"},
	}
	directory.Identity.NodeKey = devkeys.DeriveNodeKey(secret, self)
	if role == peer.Worker {
		directory.Config.Partners = []nodedir.Partner{{NodeKey: genesis.Executors[0].NodeKey}}
	}
	err = directory.Write()
	if err != nil {
		return nil, err
	}
	return directory, genesisfile.Write(directory.ResolvePath(genesisfile.GenesisName), genesis, "")
}
