package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// readTimeout bounds one read, and progressTimeout each part of an upload or a listing.
	readTimeout     = 10 * time.Second
	progressTimeout = time.Minute
	// partBytes is the memory of an upload. An object has at most 10,000 parts.
	partBytes = 8 << 20
)

// BucketConfig locates objects in an S3-compatible service.
type BucketConfig struct {
	// URL is http(s)://HOST[:PORT]/BUCKET[/PREFIX].
	URL string
	// Region defaults to us-east-1.
	Region                       string
	AccessKeyID, SecretAccessKey string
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
	client, err := minio.NewCore(address.Host, &minio.Options{
		Creds: credentials.NewStaticV4(config.AccessKeyID, config.SecretAccessKey, ""), Secure: address.Scheme == "https",
		Region: cmp.Or(config.Region, "us-east-1"), MaxRetries: 3,
	})
	if err != nil {
		return nil, fmt.Errorf("url=%q: %w", config.URL, err)
	}
	return &Bucket{ctx: ctx, client: client, name: name, prefix: prefix}, nil
}

// watchProgress returns a context that ends after progressTimeout without a call of reportProgress.
func (b *Bucket) watchProgress() (ctx context.Context, reportProgress, stop func()) {
	ctx, cancel := context.WithCancelCause(b.ctx)
	timer := time.AfterFunc(progressTimeout, func() { cancel(fmt.Errorf("no progress for %s", progressTimeout)) })
	return ctx, func() { timer.Reset(progressTimeout) }, func() {
		timer.Stop()
		cancel(nil)
	}
}

type progressReader struct {
	reader         io.Reader
	reportProgress func()
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.reportProgress()
	return r.reader.Read(buffer)
}

// WriteObject implements Store.
func (b *Bucket) WriteObject(name string, write func(io.Writer) error) error {
	ctx, reportProgress, stop := b.watchProgress()
	defer stop()
	reader, writer := io.Pipe()
	uploaded := make(chan error, 1)
	go func() {
		_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, progressReader{reader, reportProgress}, -1, minio.PutObjectOptions{PartSize: partBytes, SendContentMd5: true})
		reader.CloseWithError(err)
		uploaded <- err
	}()
	if err := write(writer); err != nil {
		// An unwrapped io.EOF would complete the upload.
		writer.CloseWithError(fmt.Errorf("write object: %w", err))
		return cmp.Or(err, <-uploaded)
	}
	return errors.Join(writer.Close(), <-uploaded)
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
	ctx, cancel := context.WithTimeout(b.ctx, readTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := options.SetRange(start, end); err != nil {
		return nil, err
	}
	body, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		return nil, ErrNotFound
	case code == minio.InvalidRange:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	return readUpTo(body, byteCount)
}

// ListObjects implements Store.
func (b *Bucket) ListObjects(directory string, visit func(name string)) error {
	ctx, reportProgress, stop := b.watchProgress()
	defer stop()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix + directory + "/", Recursive: true}) {
		if object.Err != nil {
			return object.Err
		}
		reportProgress()
		visit(strings.TrimPrefix(object.Key, b.prefix))
	}
	return context.Cause(ctx)
}
