package consensus

import (
	"fmt"

	"github.com/remint/remint/internal/role/consensus/sealing"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// chainStoreName names the store that the chain and the engine share.
const chainStoreName = "chain"

// openStores opens both stores of the role and returns the chain's. They are one unit: if either has
// lost writes, the node rejoins as with an empty disk, and so abstains in ordering and in sealing (I4).
func openStores(env node.Env, epoch uint64) (storage.Store, error) {
	chainStore, err := node.OpenEpochStore(env, chainStoreName, storage.Small, epoch, simplex.CarryOver)
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", chainStoreName, err)
	}
	sealingStore, err := sealing.OpenStore(env, epoch)
	if err != nil {
		return nil, err
	}
	for _, store := range []storage.Store{chainStore, sealingStore} {
		if err := recordLostWrites(store, chainStore); err != nil {
			return nil, fmt.Errorf("record lost writes: %w", err)
		}
	}
	return chainStore, nil
}

// recordLostWrites moves node.HasLostWrites from store to the engine's records in chainStore.
func recordLostWrites(store, chainStore storage.Store) error {
	if isLost, err := node.HasLostWrites(store); err != nil || !isLost {
		return err
	}
	var marking, clearing storage.Batch
	simplex.MarkDiskLost(&marking)
	node.ClearLostWrites(&clearing)
	if err := applyAndSync(chainStore, &marking); err != nil {
		return err
	}
	return applyAndSync(store, &clearing)
}

func applyAndSync(store storage.Store, batch *storage.Batch) error {
	if err := store.Apply(batch); err != nil {
		return err
	}
	return store.Sync()
}

// checkIntactNodeCount validates Config.IntactNodeCount, and warns of the assumption that it makes. A restored node starts
// in an old epoch, so a count that is too high for this one may be that of a later one.
func checkIntactNodeCount(env node.Env, config Config) error {
	if config.IntactNodeCount == nil {
		return nil
	}
	count, nodeCount := *config.IntactNodeCount, len(config.Committee.Consensus)
	if count < 0 {
		return fmt.Errorf("the number of intact nodes is %d, expected 0 to %d", count, nodeCount-1)
	}
	if count >= nodeCount && (config.Memory == nil || !config.Memory.hasRejoined) {
		return fmt.Errorf("%w: the number of intact nodes is %d, expected 0 to %d in epoch %d",
			node.ErrLaterEpoch, count, nodeCount-1, config.Committee.Epoch)
	}
	env.Logger().Warn("relying on the intact consensus nodes and the executors to be honest: "+
		"restart without --intact-nodes once the node is ready", "intact_nodes", count)
	return nil
}
