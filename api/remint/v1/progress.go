package remintv1

import (
	"fmt"
	"net/http"
)

const progressHeader = "Remint-Progress"

// RetryAgeHeader marks a Submit request whose transactions may have been ordered without an answer. Its value is the
// number of milliseconds since the client first sent the oldest of them.
const RetryAgeHeader = "Remint-Retry-Age"

// OutageHeader marks an unavailable error of a gateway that does not merely lag. Its value names the failed part.
const OutageHeader = "Remint-Outage"

// NextHeightHeader marks the failed_precondition error of StreamBlocks. Its value is the next height that the gateway has
// or is backfilling.
const NextHeightHeader = "Remint-Next-Height"

// WriteHeader stores x in the Remint-Progress field of header.
func (x *Progress) WriteHeader(header http.Header) {
	header.Set(progressHeader, fmt.Sprintf("%d %d", x.GetHeight(), x.GetTimeMs()))
}

// ParseProgress is the inverse of WriteHeader. It returns nil if the field is absent or malformed.
func ParseProgress(header http.Header) *Progress {
	var progress Progress
	if _, err := fmt.Sscanf(header.Get(progressHeader), "%d %d", &progress.Height, &progress.TimeMs); err != nil {
		return nil
	}
	return &progress
}
