package launch

import (
	"testing"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestRetentionIsCheckedByRole(t *testing.T) {
	for _, testCase := range []struct {
		config  nodedir.Config
		isValid bool
	}{
		{nodedir.Config{Role: peer.Consensus}, true},
		{nodedir.Config{Role: peer.Consensus, RetainedHeights: minRetainedHeights}, false},
		{nodedir.Config{Role: peer.Gateway, RetainedHeights: minRetainedHeights}, true},
		{nodedir.Config{Role: peer.Executor, RetainedHeights: minRetainedHeights - 1}, false},
	} {
		if err := checkRetention(&testCase.config, false); (err == nil) != testCase.isValid {
			t.Errorf("%s with RetainedHeights=%d has error %v, expected isValid=%t", testCase.config.Role, testCase.config.RetainedHeights, err, testCase.isValid)
		}
	}
}
