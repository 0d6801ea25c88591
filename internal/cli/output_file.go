package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/config"
)

// fileKindPrefixBytes is the length of the prefix that identifies the kind of a file.
const fileKindPrefixBytes = 256

// fileKind is a format that a command writes to a path that the user chooses.
type fileKind struct {
	name string
	// prefixPattern is a regular expression for the start of such a file, in any version.
	prefixPattern string
}

var (
	snapshotKind = fileKind{"a snapshot", `cairn snapshot \d`}
	proposalKind = fileKind{"a proposal", `\{\s*"network": "\w+",\s*"(committee|lost_disk|resume)"`}
	historyKind  = fileKind{"a load history", `\{"start":`}
)

// outputFlags holds the kind of file that each flag of each command writes.
var outputFlags = map[string]fileKind{
	"audit --balances":               {"a list of balances", `chain,balance\r?\n`},
	"audit --restrictions":           {"a list of restrictions", `chain,status,held\r?\n`},
	"audit --save":                   {"a closing", `cairn closing \d`},
	"archive verify --progress-file": {"a list of verified periods", `\{"network":`},
	"bench capacity --history":       historyKind,
	"bench rejoin --history":         historyKind,
	"bench voter --cpu-profile":      {"a compressed profile", `\x1f.\x08`},
	"committee propose --output":     proposalKind,
	"committee show --output":        {"an epoch record", `\{\s*"epoch":`},
	"load --history":                 historyKind,
	"lost-disk propose --output":     proposalKind,
	"receipt --output":               {"a receipt", `\{\s*"version":\s*\d+,\s*"network_id":`},
	"resume propose --output":        proposalKind,
	"statement --output":             {"a statement", strings.Join(statementHeader, ",")},
}

// checkOutputFlags applies checkOutputPath to the outputFlags of command, before it does any work.
func checkOutputFlags(command *cobra.Command, _ []string) error {
	for key, kind := range outputFlags {
		commandPath, flagName, _ := strings.Cut(key, " --")
		if command.CommandPath() != command.Root().Name()+" "+commandPath || !command.Flags().Changed(flagName) {
			continue
		}
		if err := checkOutputPath(command.Flag(flagName).Value.String(), kind); err != nil {
			return fmt.Errorf("--%s: %w", flagName, err)
		}
	}
	return nil
}

// checkOutputPath returns an error unless the file at path is absent, empty or of the expected kind.
func checkOutputPath(path string, expected fileKind) error {
	switch info, err := os.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.Mode().IsRegular() && expected != historyKind: // A history is appended, so it can go to a pipe.
		return fmt.Errorf("%s exists and is not a regular file", path)
	case info.Size() == 0:
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	prefix, err := io.ReadAll(io.LimitReader(config.NewTextReader(file), fileKindPrefixBytes))
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	if !regexp.MustCompile("^" + expected.prefixPattern).Match(prefix) {
		return fmt.Errorf("%s exists and is not %s; choose another path, or delete the file first", path, expected.name)
	}
	return nil
}
