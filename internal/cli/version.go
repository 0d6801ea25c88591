package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/version"
)

func newVersionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result := struct {
				Version   string `json:"version"`
				GoVersion string `json:"go_version"`
				Platform  string `json:"platform"`
			}{version.Get(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH}
			return printResult(command, result, func(output io.Writer) {
				fmt.Fprintf(output, "cairn %s (%s, %s)\n", result.Version, result.GoVersion, result.Platform)
			})
		},
	}
	addJSONFlag(command)
	return command
}
