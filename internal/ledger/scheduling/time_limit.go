package scheduling

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

// ClampTimeLimit raises the limitMs of a push to the lowest tolerance of any plan, so that a faulty supplier
// cannot make idle verifiers decline. It returns 0, which is no limit, for a limitMs of 0.
func ClampTimeLimit(committee *protocol.Committee, limitMs uint16) time.Duration {
	if limitMs == 0 {
		return 0
	}
	return max(time.Duration(limitMs)*time.Millisecond, GetReportInterval(committee)/minToleranceDivisor)
}
