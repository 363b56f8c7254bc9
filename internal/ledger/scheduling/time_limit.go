package scheduling

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

// ClampTimeLimit raises the limitMs of a push to the lowest tolerance of any plan plus 1.5 times the verifier's
// usualTime per chunk, so that a faulty supplier cannot make it decline most chunks and be demoted. It
// returns 0, which is no limit, for a limitMs of 0.
func ClampTimeLimit(committee *protocol.Committee, limitMs uint16, usualTime time.Duration) time.Duration {
	if limitMs == 0 {
		return 0
	}
	return max(time.Duration(limitMs)*time.Millisecond, GetReportInterval(committee)/minToleranceDivisor+usualTime*3/2)
}
