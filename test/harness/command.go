package harness

import (
	"context"
	"strings"

	"github.com/corvane-pay/cairn/internal/cli"
)

// RunCommand runs a cairn command in the test's process.
func RunCommand(ctx context.Context, arguments ...string) (stdout, stderr string, exitCode int) {
	var output, errorOutput strings.Builder
	exitCode = cli.Run(ctx, arguments, &output, &errorOutput)
	return output.String(), errorOutput.String(), exitCode
}
