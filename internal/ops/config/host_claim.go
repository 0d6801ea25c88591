package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

// HostClaim is a file beside a partition's progress record. It shows that the record is the validator's latest: the node has
// written it, and has hosted the partition ever since. It names the data directory, because two nodes may share LaunchDirectory.
type HostClaim struct{ path, dataDirectory string }

// GetHostClaim returns the node's claim on the record of partition in the network with the ID networkID.
func (n *Node) GetHostClaim(networkID string, partition int) HostClaim {
	dataDirectory, _ := filepath.Abs(n.DataDirectory) // Without a working directory, no relative path opens.
	return HostClaim{filepath.Join(filepath.Dir(n.KeyFile), LaunchDirectory, fmt.Sprintf("%s-%d-host", networkID, partition)), dataDirectory}
}

// IsHeld reports whether the file is readable and names this node.
func (c HostClaim) IsHeld() bool {
	content, err := os.ReadFile(c.path)
	return err == nil && string(content) == c.dataDirectory
}

// Acquire writes the file. The record must be durable.
func (c HostClaim) Acquire() error {
	if err := WriteFile(c.path, []byte(c.dataDirectory), PublicFileMode); err != nil {
		return err
	}
	return c.syncDirectory()
}

// Release durably removes the file if it names this node.
func (c HostClaim) Release() error {
	if !c.IsHeld() {
		return nil
	}
	if err := os.Remove(c.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return c.syncDirectory()
}

func (c HostClaim) syncDirectory() error {
	directory, err := os.Open(filepath.Dir(c.path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
