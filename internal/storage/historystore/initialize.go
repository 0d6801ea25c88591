package historystore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
)

// An empty directory looks the same whether it is a new store or a mount point whose file
// system is missing. So an archive writes only to a directory that an operator has initialized.
const (
	// labelName is a file at the top of a directory store, beside the directories of its networks.
	labelName    = "cairn-history-store"
	labelContent = "cairn history store 1\n"
)

// InitializeDirectory makes the existing directory at the file:// URL address a store. It changes no object.
func InitializeDirectory(ctx context.Context, address string) error {
	opened, location, err := openBucket(address)
	if err != nil {
		return err
	}
	directory, isDirectory := opened.(directoryBucket)
	if !isDirectory {
		return fmt.Errorf("%s is not a file:// URL, and a bucket needs no initialization", location)
	}
	if _, err := os.Stat(string(directory)); err != nil {
		return fmt.Errorf("mount the store's file system and create its directory first: %w", err)
	}
	return directory.putObject(ctx, labelName, strings.NewReader(labelContent), int64(len(labelContent)))
}

// CreateTestDirectories creates and initializes the directory of each file:// URL among addresses.
// It is for test networks, because it would also do so in place of a missing mount.
func CreateTestDirectories(addresses ...string) error {
	for _, address := range addresses {
		opened, _, err := openBucket(address)
		if directory, isDirectory := opened.(directoryBucket); isDirectory {
			err = directory.writeFile(context.Background(), labelName, strings.NewReader(labelContent))
		}
		if err != nil {
			return fmt.Errorf("create a history store: %w", err)
		}
	}
	return nil
}

// checkInitialized returns an error unless the directory has the label or objects of the network, as a store of an
// earlier release or a restored backup does. The error never wraps fs.ErrNotExist.
func (b *markedBucket) checkInitialized(ctx context.Context) error {
	names, err := b.bucket.listNames(ctx, "")
	if err != nil || slices.Contains(names, labelName) || slices.Contains(names, b.store.getKey("")) {
		return err
	}
	return fmt.Errorf("the directory is not a history store: mount its file system; if the store is new, "+
		"then run \"cairn archive init-store %s\"", b.store.location)
}
