package objectstore

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// deniedTransport records the latest request, and sends none.
type deniedTransport struct{ request *http.Request }

func (d *deniedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	d.request = request
	return &http.Response{StatusCode: http.StatusForbidden, Body: http.NoBody, Request: request}, nil
}

func TestRegionDefaultsToThatOfTheEndpoint(t *testing.T) {
	loadCredentials := func() (Credentials, error) { return Credentials{AccessKeyID: "dummy", SecretAccessKey: "dummy"}, nil }
	transport := new(deniedTransport)
	bucket, err := NewBucket(t.Context(), BucketConfig{URL: "https://s3.eu-west-1.amazonaws.com/bucket", LoadCredentials: loadCredentials, transport: transport})
	require.NoError(t, err)
	_, err = bucket.ReadSuffix("object", 1)
	require.Error(t, err)
	require.Contains(t, transport.request.URL.Host, ".eu-west-1.")
	require.Contains(t, transport.request.Header.Get("Authorization"), "/eu-west-1/")
}
