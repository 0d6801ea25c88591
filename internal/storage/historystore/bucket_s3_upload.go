package historystore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"io"
	"path"

	"github.com/minio/minio-go/v7"
)

// uploadPartBytes is the memory of an upload, which can have 10,000 parts.
const uploadPartBytes = 32 << 20

// putObject divides content into parts itself, so that each request has a size and a checksum. For Google's endpoint,
// minio.Client.PutObject never does: it refuses an unknown size, and holds an object of a known size in memory.
func (b *s3Bucket) putObject(ctx context.Context, name string, content io.Reader, _ int64) error {
	core, key := minio.Core{Client: b.client}, path.Join(b.prefix, name)
	part := &uploadPart{content: content}
	if err := part.readNext(); err != nil {
		return err
	}
	if part.getSize() < uploadPartBytes {
		_, err := core.PutObject(ctx, b.name, key, part.open(ctx), part.getSize(), part.computeChecksum(), "", minio.PutObjectOptions{})
		return err
	}
	uploadID, err := core.NewMultipartUpload(ctx, b.name, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	var completed []minio.CompletePart
	for err == nil && part.getSize() > 0 {
		var uploaded minio.ObjectPart
		options := minio.PutObjectPartOptions{Md5Base64: part.computeChecksum()}
		uploaded, err = core.PutObjectPart(ctx, b.name, key, uploadID, len(completed)+1, part.open(ctx), part.getSize(), options)
		if err == nil {
			completed = append(completed, minio.CompletePart{PartNumber: len(completed) + 1, ETag: uploaded.ETag})
			err = part.readNext()
		}
	}
	if err == nil {
		_, err = core.CompleteMultipartUpload(ctx, b.name, key, uploadID, completed, minio.PutObjectOptions{})
	}
	if err != nil {
		return errors.Join(err, core.AbortMultipartUpload(ctx, b.name, key, uploadID))
	}
	return nil
}

// uploadPart holds one part of content at a time.
type uploadPart struct {
	content io.Reader
	buffer  bytes.Buffer
}

// readNext leaves the part empty at the end of the content.
func (p *uploadPart) readNext() error {
	p.buffer.Reset()
	_, err := p.buffer.ReadFrom(io.LimitReader(p.content, uploadPartBytes))
	return err
}

func (p *uploadPart) getSize() int64 { return int64(p.buffer.Len()) }

func (p *uploadPart) computeChecksum() string {
	sum := md5.Sum(p.buffer.Bytes())
	return base64.StdEncoding.EncodeToString(sum[:])
}

// open returns a reader that the client can rewind for a retry.
func (p *uploadPart) open(ctx context.Context) io.ReadSeeker {
	return progressReader{ctx, bytes.NewReader(p.buffer.Bytes())}
}

// progressReader reports progress for each buffer that the client sends.
type progressReader struct {
	ctx context.Context
	io.ReadSeeker
}

func (r progressReader) Read(buffer []byte) (int, error) {
	reportProgress(r.ctx)
	return r.ReadSeeker.Read(buffer)
}
