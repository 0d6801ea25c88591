package storage

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// unhostedNameFormat names an empty file, which shows that the node has run without hosting a stored partition.
const unhostedNameFormat = "UNHOSTED-%d"

func (d *Directory) getUnhostedPath(partition protocol.PartitionID) string {
	return d.files.PathJoin(d.path, fmt.Sprintf(unhostedNameFormat, partition))
}

// MarkUnhosted durably records that the log of partition may lack batches that the validator signs on another node.
func (d *Directory) MarkUnhosted(partition protocol.PartitionID) error {
	isMarked, err := d.IsMarkedUnhosted(partition)
	if err != nil || isMarked {
		return err
	}
	return writeFile(d.files, d.getUnhostedPath(partition), nil)
}

// IsMarkedUnhosted reports a call of MarkUnhosted that no ClearUnhostedMark has followed.
func (d *Directory) IsMarkedUnhosted(partition protocol.PartitionID) (bool, error) {
	_, err := d.files.Stat(d.getUnhostedPath(partition))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// ClearUnhostedMark durably undoes MarkUnhosted.
func (d *Directory) ClearUnhostedMark(partition protocol.PartitionID) error {
	if err := d.files.RemoveAll(d.getUnhostedPath(partition)); err != nil {
		return err
	}
	return syncDirectory(d.files, d.path)
}
