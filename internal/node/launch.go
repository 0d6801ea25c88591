package node

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/corvane-pay/cairn/internal/node/config"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// launchDirectory, beside key_file, has an empty file for each partition that the node
// has seen running. A key outlasts the wipe of data_directory, so during the launch
// window these files distinguish a network without disks from one that has never run.
const launchDirectory = "launched"

func (n *node) getLaunchRecordPath(partition protocol.PartitionID) string {
	return filepath.Join(filepath.Dir(n.config.KeyFile), launchDirectory, fmt.Sprintf("%s-%d", n.verifier.Network().ID, partition))
}

func (n *node) hasLaunchRecord(partition protocol.PartitionID) bool {
	_, err := os.Stat(n.getLaunchRecordPath(partition))
	return err == nil
}

func (n *node) writeLaunchRecord(partition protocol.PartitionID) {
	if err := config.WriteFile(n.getLaunchRecordPath(partition), nil, config.PublicFileMode); err != nil {
		n.logger.Warn("cannot record the launch beside key_file, so this node would accept another start from genesis until the launch deadline",
			"partition", partition, "launch_deadline", n.genesis.LaunchDeadline.Time(), "error", err)
	}
}
