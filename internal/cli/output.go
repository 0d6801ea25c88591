package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"text/tabwriter"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
)

const jsonFlag = "json"

// addJSONFlag adds the --json flag that printResult reads.
func addJSONFlag(command *cobra.Command) {
	command.Flags().Bool(jsonFlag, false, "print the result as one JSON document")
}

// printResult writes a command's result to standard output: result itself with
// --json, and otherwise what printText writes, with tab-separated columns aligned.
func printResult(command *cobra.Command, result any, printText func(output io.Writer)) error {
	useJSON, err := command.Flags().GetBool(jsonFlag)
	if err != nil {
		return err
	}
	if useJSON {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// printProgress writes one line to standard error.
func printProgress(command *cobra.Command, format string, arguments ...any) {
	fmt.Fprintln(command.ErrOrStderr(), fmt.Sprintf(format, arguments...))
}

// writeAtomically replaces the file at path with what write produces. A failure leaves no partial file.
func writeAtomically[T any](path string, mode fs.FileMode, write func(io.Writer) (T, error)) (result T, err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(mode))
	if err != nil {
		return result, err
	}
	if result, err = write(file); err == nil {
		err = file.CloseAtomicallyReplace()
	}
	return result, errors.Join(err, file.Cleanup())
}
