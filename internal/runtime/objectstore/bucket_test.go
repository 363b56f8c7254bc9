package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// mockService answers the requests of a Bucket in the process, so that no test opens a connection.
type mockService func(response http.ResponseWriter, request *http.Request)

func (s mockService) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s(recorder, request)
	return recorder.Result(), nil
}

func newMockBucket(t *testing.T, url string, credentials *Credentials, service mockService) *Bucket {
	load := func() (Credentials, error) { return *credentials, nil }
	bucket, err := NewBucket(t.Context(), BucketConfig{URL: url, LoadCredentials: load, transport: service})
	require.NoError(t, err)
	return bucket
}

func writeBytes(bucket *Bucket, data []byte) error {
	return bucket.WriteObject("object", func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	})
}

// minio-go treats this host name specially.
func TestUploadToGoogleCloudStorage(t *testing.T) {
	var received bytes.Buffer
	serve := func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodPut:
			require.NotEmpty(t, request.Header.Get("Content-Md5"))
			_, err := io.CopyN(&received, request.Body, request.ContentLength)
			require.NoError(t, err)
		case request.URL.Query().Has("uploads"):
			fmt.Fprint(response,
				"<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		default:
			fmt.Fprint(response,
				"<CompleteMultipartUploadResult><Bucket>ledger</Bucket></CompleteMultipartUploadResult>")
		}
	}
	bucket := newMockBucket(t, "https://storage.googleapis.com/ledger", &Credentials{"id", "secret", ""}, serve)
	for _, byteCount := range []int{5, partBytes, partBytes + 1, 2 * partBytes} {
		received.Reset()
		data := bytes.Repeat([]byte("abc"), partBytes)[:byteCount]
		require.NoError(t, writeBytes(bucket, data))
		require.True(t, bytes.Equal(data, received.Bytes()), "byteCount=%d", byteCount)
	}
}

func TestEachRequestHasTheCurrentSessionToken(t *testing.T) {
	credentials, receivedToken := Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}, ""
	bucket := newMockBucket(t, "https://s3.invalid/ledger", &credentials,
		func(_ http.ResponseWriter, request *http.Request) {
			receivedToken = request.Header.Get("X-Amz-Security-Token")
		})
	for _, token := range []string{"first", "renewed"} {
		credentials.SessionToken = token
		require.NoError(t, writeBytes(bucket, []byte("data")))
		require.Equal(t, token, receivedToken)
	}
}

// S3 denies the read of an absent key unless s3:ListBucket is granted without a prefix.
func TestDeniedReadIsResolvedByAListing(t *testing.T) {
	mayList := true
	serve := func(response http.ResponseWriter, request *http.Request) {
		prefix := request.URL.Query().Get("prefix")
		if !mayList || !strings.HasPrefix(prefix, "history/") {
			response.WriteHeader(http.StatusForbidden)
			fmt.Fprint(response, "<Error><Code>AccessDenied</Code></Error>")
			return
		}
		fmt.Fprint(response, "<ListBucketResult>")
		if strings.HasPrefix("history/present", prefix) {
			fmt.Fprint(response, "<Contents><Key>history/present</Key></Contents>")
		}
		fmt.Fprint(response, "</ListBucketResult>")
	}
	bucket := newMockBucket(t, "https://s3.invalid/ledger/history", &Credentials{"id", "secret", ""}, serve)
	for name, isAbsent := range map[string]bool{"absent": true, "pre": true, "present": false} {
		_, err := bucket.ReadSuffix(name, 1)
		require.Error(t, err)
		require.Equal(t, isAbsent, errors.Is(err, ErrNotFound), "%s: %v", name, err)
	}
	mayList = false
	_, err := bucket.ReadSuffix("absent", 1)
	require.ErrorContains(t, err, "s3:ListBucket")
}

// A proxy in front of the service may answer every request itself. That is an outage, and says nothing about an object.
func TestPageOfAProxyIsNeitherAbsenceNorContent(t *testing.T) {
	const page = "<html><body>Down for maintenance</body></html>"
	for name, reply := range map[string]struct {
		status int
		body   string
	}{
		"404 with HTML": {http.StatusNotFound, page}, "404 with text": {http.StatusNotFound, "404 page not found"},
		"empty 404": {http.StatusNotFound, ""}, "200 with HTML": {http.StatusOK, page},
	} {
		t.Run(name, func(t *testing.T) {
			bucket := newMockBucket(t, "https://s3.invalid/ledger", &Credentials{"id", "secret", ""},
				func(response http.ResponseWriter, _ *http.Request) {
					response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
					response.WriteHeader(reply.status)
					fmt.Fprint(response, reply.body)
				})
			if _, err := bucket.ReadSuffix("blocks/object", 100); err == nil || errors.Is(err, ErrNotFound) {
				t.Errorf("a read gives error %v, expected an outage", err)
			}
			require.Error(t, bucket.ListObjects("blocks", func(string) {}))
		})
	}
}

func TestStaticPageThatHonoursRangesIsNoContent(t *testing.T) {
	serve := func(response http.ResponseWriter, request *http.Request) {
		http.ServeContent(response, request, "maintenance.html", time.Unix(1e9, 0), strings.NewReader("<html>Down for maintenance</html>"))
	}
	bucket := newMockBucket(t, "https://s3.invalid/ledger", &Credentials{"id", "secret", ""}, serve)
	for _, offset := range []int64{0, 1000} {
		_, err := bucket.ReadRange("blocks/object", offset, 10)
		require.Error(t, err, "offset=%d", offset)
		require.NotErrorIs(t, err, ErrNotFound, "offset=%d", offset)
	}
}

func TestWholeObjectIsAcceptedWithoutContentRange(t *testing.T) {
	serve := func(response http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/object") {
			response.WriteHeader(http.StatusNotFound)
			return
		}
		response.Header().Set("Last-Modified", "Mon, 02 Jan 2006 15:04:05 GMT")
		fmt.Fprint(response, "data")
	}
	data, err := newMockBucket(t, "https://s3.invalid/ledger", &Credentials{"id", "secret", ""}, serve).ReadSuffix("object", 100)
	require.NoError(t, err)
	require.Equal(t, "data", string(data))
}

func TestAbsenceIsReportedWithOrWithoutAnErrorDocument(t *testing.T) {
	for _, body := range []string{"<Error><Code>NoSuchKey</Code></Error>", ""} {
		serve := func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("prefix") {
				fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
				return
			}
			response.WriteHeader(http.StatusNotFound)
			fmt.Fprint(response, body)
		}
		bucket := newMockBucket(t, "https://s3.invalid/ledger", &Credentials{"id", "secret", ""}, serve)
		_, err := bucket.ReadSuffix("blocks/object", 1)
		require.ErrorIs(t, err, ErrNotFound)
		require.NoError(t, bucket.ListObjects("blocks", func(string) {}))
	}
}
