package remintv1

import (
	"fmt"
	"net/http"
)

const progressHeader = "Remint-Progress"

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
