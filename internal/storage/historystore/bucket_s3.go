package historystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	defaultS3Endpoint = "https://s3.amazonaws.com"
	// maxListedNames bounds the memory of a listing. A partition adds at most about 50,000 index parts a year.
	maxListedNames = 5_000_000
	// maxS3Attempts is low because every caller retries or has another store.
	maxS3Attempts = 2
)

type s3Bucket struct {
	client       *minio.Client
	name, prefix string
}

// openS3Bucket takes credentials from the environment or the shared credentials file. It never
// queries an instance metadata service, and requires the region so that it need not look that up.
func openS3Bucket(address *url.URL) (*s3Bucket, error) {
	query, err := url.ParseQuery(address.RawQuery)
	if err != nil {
		return nil, err
	}
	for key := range query {
		if !slices.Contains([]string{"endpoint", "region", "use_path_style"}, key) {
			return nil, fmt.Errorf("parameter %q is unknown, expected endpoint, region or use_path_style", key)
		}
	}
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), os.Getenv("AWS_ENDPOINT_URL"), defaultS3Endpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return nil, errors.New("endpoint must start with http:// or https://")
	}
	options := &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Region: cmp.Or(query.Get("region"), os.Getenv("AWS_REGION")), Secure: endpoint.Scheme == "https", MaxRetries: maxS3Attempts,
	}
	if options.Region == "" {
		return nil, errors.New("the region is missing: add ?region=NAME or set AWS_REGION")
	}
	if usesPathStyle, err := strconv.ParseBool(cmp.Or(query.Get("use_path_style"), "false")); err != nil {
		return nil, fmt.Errorf("use_path_style: %w", err)
	} else if usesPathStyle {
		options.BucketLookup = minio.BucketLookupPath
	}
	transport, err := minio.DefaultTransport(options.Secure)
	if err != nil {
		return nil, err
	}
	// The context of each request has a timeout, which for an upload adapts to the link.
	options.Transport, transport.ResponseHeaderTimeout = transport, 0
	client, err := minio.New(endpoint.Host, options)
	return &s3Bucket{client, address.Host, strings.Trim(address.Path, "/")}, err
}

func (b *s3Bucket) openObject(ctx context.Context, name string) (io.ReadCloser, error) {
	return b.getObject(ctx, name, minio.GetObjectOptions{})
}

func (b *s3Bucket) readRange(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	var options minio.GetObjectOptions
	start, end := offset, offset+length-1
	if offset < 0 {
		start, end = 0, -length
	}
	if err := options.SetRange(start, end); err != nil {
		return nil, err
	}
	content, err := b.getObject(ctx, name, options)
	if minio.ToErrorResponse(err).Code == minio.InvalidRange {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(io.LimitReader(content, length))
}

func (b *s3Bucket) getObject(ctx context.Context, name string, options minio.GetObjectOptions) (io.ReadCloser, error) {
	content, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, path.Join(b.prefix, name), options)
	if response := minio.ToErrorResponse(err); response.Code == minio.NoSuchKey || response.StatusCode == http.StatusForbidden && b.isUnlisted(ctx, name) {
		return nil, fs.ErrNotExist
	}
	return content, err
}

// isUnlisted reports that a listing succeeds and lacks name. Some access policies answer a read of an absent key with 403.
func (b *s3Bucket) isUnlisted(ctx context.Context, name string) bool {
	names, err := b.listNames(ctx, path.Dir(name))
	return err == nil && !slices.Contains(names, path.Base(name))
}

func (b *s3Bucket) listNames(ctx context.Context, directory string) (names []string, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: path.Join(b.prefix, directory) + "/"}) {
		if object.Err != nil {
			return nil, object.Err
		}
		if len(names) == maxListedNames {
			return nil, fmt.Errorf("the directory has more than the limit of %d objects", maxListedNames)
		}
		names = append(names, path.Base(object.Key))
		reportProgress(ctx)
	}
	slices.Sort(names)
	return names, ctx.Err() // The iterator can end early without an error.
}

func (b *s3Bucket) deleteObject(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}
