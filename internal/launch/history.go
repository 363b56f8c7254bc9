package launch

import (
	"fmt"

	"github.com/remint/remint/internal/nodedir"
	"github.com/remint/remint/internal/replica"
)

// minRetainedHeights covers the heights that are sealed while a peer fetches a snapshot, which it
// must then replay: about 8 minutes at the default block interval.
const minRetainedHeights = 10_000

func makeHistoryConfig(directory *nodedir.Directory) (replica.HistoryConfig, error) {
	config := &directory.Config
	return replica.HistoryConfig{RetainedHeights: config.RetainedHeights, PrefersSnapshot: config.PreferSnapshot}, checkRetention(config)
}

func checkRetention(config *nodedir.Config) error {
	switch {
	case config.RetainedHeights == 0:
		return nil
	case !config.Role.HasState():
		return fmt.Errorf("retained_heights=%d on a %s, but only executors and gateways prune", config.RetainedHeights, config.Role)
	case config.RetainedHeights < minRetainedHeights:
		return fmt.Errorf("retained_heights=%d, expected 0 or at least %d", config.RetainedHeights, minRetainedHeights)
	}
	return nil
}
