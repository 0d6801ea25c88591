package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/corvane-pay/cairn/internal/ops/governance"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// submitUpgrade is "committee submit" for the proposal of a draining epoch. It prints each change of the progress.
func submitUpgrade(ctx context.Context, network *connection, proposal *governance.Proposal) error {
	startTime, partitionCount, previousLine := time.Now(), network.Network().PartitionCount, ""
	isConverting := false
	upgraded, err := governance.SubmitUpgrade(ctx, network.Client, proposal, func(progress governance.UpgradeProgress) {
		line := fmt.Sprintf("converting: %d of %d partitions run protocol version %d", progress.ConvertedCount, partitionCount, protocol.Version4)
		// The block of the upgrade interrupts the drained interval of the admin chain's partition.
		isConverting = isConverting || len(progress.Draining) == 0 || network.LatestEpoch().HasVersion(protocol.Version4)
		if !isConverting {
			line = fmt.Sprintf("draining: %d of %d partitions are drained; waiting for %v",
				partitionCount-len(progress.Draining), partitionCount, progress.Draining)
		}
		if line != previousLine {
			printProgress(network.command, "%5.1fs %s", time.Since(startTime).Seconds(), line)
			previousLine = line
		}
	})
	if err != nil {
		return err
	}
	return printResult(network.command, upgraded, func(output io.Writer) {
		fmt.Fprintf(output, "Every partition runs protocol version %d, in epoch %d.\n", upgraded.ProtocolVersion, upgraded.Epoch)
	})
}
