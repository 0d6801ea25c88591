package historystore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path/filepath"
)

// bucket is a set of objects with slash-separated names.
type bucket interface {
	// putObject atomically and durably creates or replaces an object. size is -1 if it is unknown.
	putObject(ctx context.Context, name string, content io.Reader, size int64) error
	// openObject returns an error that wraps fs.ErrNotExist for an absent object.
	openObject(ctx context.Context, name string) (io.ReadCloser, error)
	// readRange returns up to length bytes, and has the errors of openObject. An offset of -1 selects the end.
	readRange(ctx context.Context, name string, offset, length int64) ([]byte, error)
	// listNames returns, in ascending order, the base names of the objects and directories in directory.
	listNames(ctx context.Context, directory string) ([]string, error)
	deleteObject(ctx context.Context, name string) error
}

// CheckURL returns an error unless address is the URL of a store. It does no I/O.
func CheckURL(address string) error {
	_, _, err := openBucket(address)
	return err
}

// openBucket also returns address without its query.
func openBucket(address string) (opened bucket, location string, err error) {
	parsed, err := url.Parse(address)
	switch {
	case err != nil:
		return nil, "", fmt.Errorf("history store URL: %w", errors.Unwrap(err)) // The outer error repeats address, which may hold a secret.
	case parsed.User != nil:
		return nil, "", fmt.Errorf("history store URL %q holds credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead", parsed.Redacted())
	case parsed.Scheme == "file" && parsed.Host == "" && filepath.IsAbs(parsed.Path) && parsed.RawQuery == "":
		opened = directoryBucket(filepath.Clean(parsed.Path))
	case parsed.Scheme == "s3" && parsed.Host != "":
		opened, err = openS3Bucket(parsed)
	default:
		err = errors.New("expected file:///ABSOLUTE/PATH or s3://BUCKET/PREFIX")
	}
	parsed.RawQuery = ""
	if err != nil {
		return nil, "", fmt.Errorf("history store URL %q: %w", parsed, err)
	}
	return opened, parsed.String(), nil
}
