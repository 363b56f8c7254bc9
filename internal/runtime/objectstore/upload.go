package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"

	"github.com/minio/minio-go/v7"
)

// partBytes is the memory of an upload. An object has at most 10,000 parts.
const partBytes = 8 << 20

// upload is an io.Writer that stores one object in a Bucket. Each request states its length and MD5 hash.
// minio.Client.PutObject cannot do that for a stream of unknown length to Google Cloud Storage.
type upload struct {
	bucket *Bucket
	key    string
	buffer []byte
	// id is empty until the object exceeds one part.
	id    string
	parts []minio.CompletePart
}

// Write implements io.Writer.
func (u *upload) Write(data []byte) (int, error) {
	for offset := 0; offset < len(data); {
		if len(u.buffer) == partBytes {
			err := u.sendPart()
			if err != nil {
				return offset, err
			}
		}
		end := min(len(data), offset+partBytes-len(u.buffer))
		u.buffer, offset = append(u.buffer, data[offset:end]...), end
	}
	return len(data), nil
}

func (u *upload) hashBuffer() string {
	digest := md5.Sum(u.buffer)
	return base64.StdEncoding.EncodeToString(digest[:])
}

func (u *upload) sendPart() (err error) {
	ctx, cancel := context.WithTimeout(u.bucket.ctx, progressTimeout)
	defer cancel()
	client, bucketName := u.bucket.client, u.bucket.name
	if u.id == "" {
		u.id, err = client.NewMultipartUpload(ctx, bucketName, u.key, minio.PutObjectOptions{})
		if err != nil {
			return err
		}
	}
	number, options := len(u.parts)+1, minio.PutObjectPartOptions{Md5Base64: u.hashBuffer()}
	content := bytes.NewReader(u.buffer)
	part, err := client.PutObjectPart(ctx, bucketName, u.key, u.id, number, content, content.Size(), options)
	if err != nil {
		return err
	}
	// The HTTP client may still read the old buffer.
	u.parts, u.buffer = append(u.parts, minio.CompletePart{PartNumber: number, ETag: part.ETag}), nil
	return nil
}

// commit makes the written bytes the content of the object.
func (u *upload) commit() (err error) {
	if u.id != "" {
		err = u.sendPart()
		if err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(u.bucket.ctx, progressTimeout)
	defer cancel()
	client, bucketName, options := u.bucket.client, u.bucket.name, minio.PutObjectOptions{}
	if u.id == "" {
		content := bytes.NewReader(u.buffer)
		_, err = client.PutObject(ctx, bucketName, u.key, content, content.Size(), u.hashBuffer(), "", options)
	} else {
		_, err = client.CompleteMultipartUpload(ctx, bucketName, u.key, u.id, u.parts, options)
	}
	return err
}

// abort deletes the parts that were sent. After a failure they only occupy space.
func (u *upload) abort() {
	if u.id != "" {
		ctx, cancel := context.WithTimeout(u.bucket.ctx, readTimeout)
		defer cancel()
		_ = u.bucket.client.AbortMultipartUpload(ctx, u.bucket.name, u.key, u.id)
	}
}
