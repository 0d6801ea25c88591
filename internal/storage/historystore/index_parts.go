package historystore

import (
	"context"
	"fmt"
	"io"
	"path"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// formatIndexName returns the object of an index part, whose format and verification belong to package history.
func formatIndexName(partition protocol.PartitionID, name string) string {
	return path.Join(fmt.Sprintf("partition-%d/index", partition), name)
}

// ListIndexParts implements history.PartStore.
func (s *Store) ListIndexParts(ctx context.Context, partition protocol.PartitionID) ([]string, error) {
	return s.listNames(ctx, formatIndexName(partition, ""))
}

// ReadIndexPart implements history.PartStore.
func (s *Store) ReadIndexPart(ctx context.Context, partition protocol.PartitionID, name string, offset, length int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	name = formatIndexName(partition, name)
	content, err := s.bucket.readRange(ctx, s.getKey(name), offset, length)
	return content, s.wrapError("read", name, err)
}

// WriteIndexPart implements history.PartStore.
func (s *Store) WriteIndexPart(ctx context.Context, partition protocol.PartitionID, name string, content io.Reader, size int64) error {
	name = formatIndexName(partition, name)
	return s.wrapError("write", name, s.uploadObject(ctx, s.getKey(name), content, size))
}

// FormatIndexPartURL implements history.PartStore.
func (s *Store) FormatIndexPartURL(partition protocol.PartitionID, name string) string {
	return s.FormatURL(formatIndexName(partition, name))
}
