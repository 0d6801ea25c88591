package historystore

import (
	"context"
	"io"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
)

// unwritableBucket fails each write with the error of an absent object.
type unwritableBucket struct{ bucket }

func (unwritableBucket) putObject(context.Context, string, io.Reader, int64) error {
	return fs.ErrNotExist
}

func TestMoveIgnoresOnlyAnAbsentSource(t *testing.T) {
	runOnEachBackend(t, func(t *testing.T, address string) {
		t.Helper()
		store := newTestHistory(t, 1, 1).openStores(address)[0]
		require.NoError(t, store.writeObject(t.Context(), "object", []byte("content")))
		store.bucket = unwritableBucket{store.bucket}

		require.NoError(t, store.moveObject(t.Context(), "absent", "discarded"))
		require.ErrorIs(t, store.moveObject(t.Context(), "object", "discarded"), fs.ErrNotExist)
	})
}
