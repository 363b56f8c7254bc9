package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/remint/remint/internal/runtime/httpguard"
)

const (
	// readTimeout bounds each readStepBytes of a read, and progressTimeout each part of an upload or a listing.
	readStepBytes   = 256 << 10
	readTimeout     = 10 * time.Second
	progressTimeout = time.Minute
)

// BucketConfig locates objects in an S3-compatible service.
type BucketConfig struct {
	// URL is http(s)://HOST[:PORT]/BUCKET[/PREFIX].
	URL string
	// Region defaults to that of an AWS endpoint, and otherwise to us-east-1.
	Region          string
	LoadCredentials CredentialSource
	// transport is nil except in tests.
	transport http.RoundTripper
}

// Bucket is a Store in an S3-compatible service. It uses only the credentials of its BucketConfig.
type Bucket struct {
	// ctx ends every call when the process stops.
	ctx          context.Context
	client       *minio.Core
	name, prefix string
}

// NewBucket checks config without contacting the service.
func NewBucket(ctx context.Context, config BucketConfig) (*Bucket, error) {
	address, err := url.Parse(config.URL)
	if err != nil || address.Scheme != "http" && address.Scheme != "https" || address.Host == "" || address.User != nil || address.RawQuery != "" {
		return nil, errors.New("url is malformed, expected http(s)://HOST[:PORT]/BUCKET[/PREFIX]")
	}
	name, prefix, _ := strings.Cut(path.Clean("/" + address.Path)[1:]+"/", "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("url=%q has the bucket name %q: %w", config.URL, name, err)
	}
	if config.transport == nil {
		if config.transport, err = minio.DefaultTransport(address.Scheme == "https"); err != nil {
			return nil, fmt.Errorf("url=%q: %w", config.URL, err)
		}
	}
	client, err := minio.NewCore(address.Host, &minio.Options{
		Creds: credentials.New(config.LoadCredentials), Transport: httpguard.RejectUpgrades(config.transport), Secure: address.Scheme == "https",
		Region: cmp.Or(config.Region, s3utils.GetRegionFromURL(*address), "us-east-1"), MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("url=%q: %w", config.URL, err)
	}
	return &Bucket{ctx: ctx, client: client, name: name, prefix: prefix}, nil
}

// WriteObject implements Store.
func (b *Bucket) WriteObject(name string, write func(io.Writer) error) error {
	u := &upload{bucket: b, key: b.prefix + name}
	err := write(u)
	if err == nil {
		err = u.commit()
	}
	if err != nil {
		u.abort()
	}
	return err
}

// ReadRange implements Store.
func (b *Bucket) ReadRange(name string, offset int64, byteCount int) ([]byte, error) {
	return b.readObject(name, offset, offset+int64(byteCount)-1, byteCount)
}

// ReadSuffix implements Store.
func (b *Bucket) ReadSuffix(name string, byteCount int) ([]byte, error) {
	return b.readObject(name, 0, -int64(byteCount), byteCount)
}

func (b *Bucket) readObject(name string, start, end int64, byteCount int) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(b.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(readTimeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	var options minio.GetObjectOptions
	if err := options.SetRange(start, end); err != nil {
		return nil, err
	}
	body, _, header, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	// The client also reports NoSuchKey for a 404 without an XML error document, which a proxy may have sent.
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey && response.XMLName.Local != "":
		return nil, ErrNotFound
	case response.Code == minio.NoSuchKey || response.Code == minio.AccessDenied:
		return nil, b.explainDenial(ctx, b.prefix+name, err)
	case response.Code == minio.InvalidRange:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	// A web server also honours Range for its own page. No upload has the type HTML.
	if header.Get("Content-Range") == "" || strings.HasPrefix(header.Get("Content-Type"), "text/html") {
		if err := b.checkService(ctx, name); err != nil {
			return nil, err
		}
	}
	data := bytes.NewBuffer(make([]byte, 0, byteCount+bytes.MinRead))
	for data.Len() < byteCount {
		_, err := io.CopyN(data, body, int64(min(byteCount-data.Len(), readStepBytes)))
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		timer.Reset(readTimeout)
	}
	return data.Bytes(), nil
}

// checkService returns an error if the read of an absent object beside name succeeds, as it does while a proxy answers
// every request with its own page.
func (b *Bucket) checkService(ctx context.Context, name string) error {
	body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name+"-absent", minio.GetObjectOptions{})
	if err == nil {
		return errors.Join(errors.New("the read of an absent object succeeds, expected status 404"), body.Close())
	}
	if status := minio.ToErrorResponse(err).StatusCode; status == http.StatusNotFound || status == http.StatusForbidden {
		return nil
	}
	return err
}

// explainDenial returns ErrNotFound if key is absent, and otherwise denial. S3 denies the read of an absent key if
// the permission to list is limited to a prefix.
func (b *Bucket) explainDenial(ctx context.Context, key string, denial error) error {
	for first := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: key, MaxKeys: 1}) {
		if first.Err != nil {
			return fmt.Errorf("%w; a listing, which needs s3:ListBucket, fails too: %w", denial, first.Err)
		}
		if first.Key == key {
			return denial
		}
		break
	}
	return cmp.Or(context.Cause(ctx), ErrNotFound)
}

// ListObjects implements Store.
func (b *Bucket) ListObjects(directory string, visit func(name string)) error {
	ctx, cancel := context.WithCancelCause(b.ctx)
	defer cancel(nil)
	timer := time.AfterFunc(progressTimeout, func() { cancel(fmt.Errorf("no progress for %s", progressTimeout)) })
	defer timer.Stop()
	isEmpty := true
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}) {
		if object.Err != nil {
			return fmt.Errorf("list the bucket, which needs s3:ListBucket: %w", object.Err)
		}
		timer.Reset(progressTimeout)
		isEmpty = false
		visit(strings.TrimPrefix(object.Key, b.prefix))
	}
	if isEmpty && ctx.Err() == nil {
		// The client decodes an HTML page as an empty listing.
		if err := b.checkService(ctx, directory); err != nil {
			return fmt.Errorf("confirm an empty listing: %w", err)
		}
	}
	return context.Cause(ctx)
}
