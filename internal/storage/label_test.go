package storage

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/protocol"
)

var (
	archiveIdentity = Identity{Network: protocol.Hash{1}, Archive: true}
	archiveParts    = []string{"log-0", storeName, historyIndexName}
)

func openArchiveParts(files vfs.FS) (err error) {
	directory, err := OpenDirectory(files, "/data", archiveIdentity, DefaultOptions(), nil, discardLogger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	if _, _, err := directory.OpenLog(0); err != nil {
		return err
	}
	_, _, err = directory.PrepareHistoryIndex()
	return err
}

func TestPartWithAnotherLabelIsRefusedByName(t *testing.T) {
	for _, part := range archiveParts {
		for index, other := range []labelField{{"part", "log-7"}, {"format", "3"}, {"network", protocol.Hash{2}.String()}, {"role", "validator"}} {
			files, fields := vfs.NewMem(), archiveIdentity.listLabelFields(part)
			require.NoError(t, openArchiveParts(files))
			expectedMessage := "/data/" + part + " has " + other.key + " " + other.value + ", expected " + fields[index].value
			fields[index] = other
			writeTestFile(t, files, files.PathJoin("/data", part, labelName), encodeLabel(fields))

			_, readOnlyErr := OpenReadOnlyDirectory(files, "/data", archiveIdentity)
			for _, err := range []error{openArchiveParts(files), readOnlyErr} {
				require.ErrorIs(t, err, ErrIncompatible)
				require.ErrorContains(t, err, expectedMessage)
			}
		}
	}
}

func TestLabellingRecoversFromFailureOfEachCall(t *testing.T) {
	writeLabels := func(files vfs.FS) (err error) {
		directory := Directory{files: files, path: "/data", identity: archiveIdentity}
		for index := 0; err == nil && index < len(archiveParts); index++ {
			_, err = directory.preparePart(archiveParts[index])
		}
		return err
	}
	failEachCall(t, func(files vfs.FS) {
		root := vfs.Root(files)
		require.NoError(t, errors.Join(createDirectory(root, "/data/log-0"), createDirectory(root, "/data/history")))
		writeTestFile(t, root, "/data/store/LABEL", flipBit(encodeLabel(archiveIdentity.listLabelFields(storeName)), 30))
		_ = writeLabels(files) // One of its calls fails.
	}, func(files vfs.FS) {
		require.ErrorIs(t, CheckIdentity(files, "/data", Identity{Network: archiveIdentity.Network}), ErrIncompatible)
		require.NoError(t, writeLabels(files))
		for _, part := range archiveParts {
			require.Equal(t, string(encodeLabel(archiveIdentity.listLabelFields(part))), readFiles(t, files, "/data/"+part)[labelName])
		}
	})
}

func TestUnlabelledLogWithoutVotesIsRefusedAsAValidator(t *testing.T) {
	for name, test := range map[string]struct{ hasVotes, isPruned, isRefused bool }{
		"archive": {isRefused: true}, "voter": {hasVotes: true}, "follower": {isPruned: true},
	} {
		files := vfs.NewMem()
		log, _, err := OpenLog(files, "/data/log-0", testSegmentBytes, nil)
		require.NoError(t, err)
		for height := range protocol.BatchHeight(50) {
			entries := newBatchEntries(height + 1)
			if !test.hasVotes {
				entries[1], entries[2] = entries[2], entries[1]
			}
			require.NoError(t, log.Append(entries))
		}
		if test.isPruned {
			require.NoError(t, log.Prune(40))
		}
		require.NoError(t, log.Close())

		require.NoError(t, CheckIdentity(files, "/data", archiveIdentity), name)
		err = CheckIdentity(files, "/data", Identity{Network: archiveIdentity.Network})
		require.Equal(t, test.isRefused, errors.Is(err, ErrIncompatible), name)
	}
}

func TestLogOfAnotherValidatorIsRefused(t *testing.T) {
	files := vfs.NewMem()
	openLog := func(key protocol.PublicKey) error {
		directory, err := OpenDirectory(files, "/data", Identity{Network: protocol.Hash{1}, Validator: key}, DefaultOptions(), nil, discardLogger)
		if err != nil {
			return err
		}
		_, _, err = directory.OpenLog(0)
		return errors.Join(err, directory.Close())
	}
	require.NoError(t, openLog(protocol.PublicKey{}), "an earlier release records no key")
	require.NoError(t, openLog(protocol.PublicKey{1}))
	require.NoError(t, openLog(protocol.PublicKey{}), "a tool accepts any key")
	err := openLog(protocol.PublicKey{2})
	require.ErrorIs(t, err, ErrIncompatible)
	require.ErrorContains(t, err, protocol.PublicKey{1}.String())
	require.NoError(t, openLog(protocol.PublicKey{1}))
}
