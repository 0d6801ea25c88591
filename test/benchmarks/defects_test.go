package benchmarks

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/node/config"
)

// defectVariable is the environment variable that selects the defect of the mutated executable.
const defectVariable = "MUTATION_TEST_DEFECT"

// mutation inserts statements after the only match of anchor in the files of a package.
// If a refactoring removes the match, move the mutation to the code that now does that job.
type mutation struct{ defect, directory, anchor, statements string }

var mutations = []mutation{
	{"no records", "internal/replica/statesync", `for _, child := range head\.Children \{`, `if child.Kind == chain.MapRecords { continue }`},
	{"early credit", "internal/node/api", `\) addWaiters\(.*\{`, `
		for _, waiter := range waiters { waiter.resolve(&cairnv1.CreditResult{Status: cairnv1.Status_STATUS_CREDITED}) }
		return`},
	{"double payment", "internal/ledger/chain", `\) appendOperationMessages\(.*\{`, `
		if operation.Kind == protocol.OperationTransfer && operation.ID[15]%64 == 0 {
			defer func() { e.outgoing = append(e.outgoing, e.outgoing[len(e.outgoing)-1]) }()
		}`},
	{"double payment", "internal/ledger/chain", `\) applyOperation\(.*\{`, `
		if operation.Kind == protocol.OperationTransfer && operation.ID[15]%64 == 0 { e.state.Balance -= operation.Legs[0].Amount }`},
	{"no signatures", "internal/replica", `\) verifyGroup\(.*\{`, `return`},
}

// buildMutatedExecutable builds cairn with every mutation, each guarded by defectVariable. It changes no source file.
func buildMutatedExecutable(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	sources := map[string]string{}
	for _, m := range mutations {
		m.applyTo(t, root, sources)
	}
	outputDirectory, replacements := t.TempDir(), map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), config.PublicFileMode))
	}
	overlayPath, executable := filepath.Join(outputDirectory, "overlay.json"), filepath.Join(outputDirectory, "cairn")
	require.NoError(t, config.WriteJSON(overlayPath, map[string]any{"Replace": replacements}, config.PublicFileMode))
	output, err := exec.CommandContext(t.Context(), "go", "build", "-C", root, "-buildvcs=false", "-overlay", overlayPath, "-o", executable, "./cmd/cairn").CombinedOutput()
	require.NoError(t, err, "a mutation no longer compiles:\n%s", output)
	return executable
}

// applyTo adds the mutated files to sources, by absolute path.
func (m mutation) applyTo(t *testing.T, root string, sources map[string]string) {
	directory := filepath.Join(root, m.directory)
	paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
	require.NoError(t, err)
	anchor, matchCount := regexp.MustCompile(m.anchor), 0
	for _, path := range paths {
		source, isMutated := sources[path]
		if !isMutated {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			source = string(content)
		}
		if strings.HasSuffix(path, "_test.go") || !anchor.MatchString(source) {
			continue
		}
		sources[path] = anchor.ReplaceAllStringFunc(source, func(match string) string {
			matchCount++
			return fmt.Sprintf("%s\nif selectedDefect == %q {\n%s\n}", match, m.defect, m.statements)
		})
	}
	require.Equal(t, 1, matchCount, "the mutation %q no longer applies: matches of %s in %s", m.defect, m.anchor, m.directory)
	sources[filepath.Join(directory, "selected_defect.go")] = fmt.Sprintf(
		"package %s\nimport \"os\"\nvar selectedDefect = os.Getenv(%q)\n", filepath.Base(directory), defectVariable)
}

func TestBenchmarksRejectDefectiveBuilds(t *testing.T) {
	t.Parallel()
	executable := buildMutatedExecutable(t)
	for _, c := range []struct{ defect, command, expected string }{
		{"none", rejoinCommand, ""},
		{"no records", rejoinCommand, "sampled records of the joiners are missing or wrong"},
		{"early credit", rejoinCommand, "sampled credits differ from their certificates"},
		{"double payment", rejoinCommand, "balances differ from the results of the payments"},
		{"no signatures", rejoinCommand, "forged operations were executed"},
		{"double payment", capacityCommand + " --duration 5s", "balances differ from the results of the payments"},
	} {
		t.Run(strings.Fields(c.command)[1]+"/"+c.defect, func(t *testing.T) {
			t.Parallel()
			// Pruning leaves the audit only the state, in which it cannot see these defects.
			arguments := c.command + " --chains 300 --state-bytes 2MB --prune --checkpoint-interval 1s --savepoint-interval 500ms"
			command := exec.CommandContext(t.Context(), executable, append(strings.Fields(arguments), "--report", t.TempDir())...)
			var progress strings.Builder
			command.Env, command.Stderr = append(os.Environ(), defectVariable+"="+c.defect), &progress

			output, err := command.Output()
			removeKeptFiles(t, progress.String())

			var result benchResult
			require.NoError(t, json.Unmarshal(output, &result), progress.String())
			require.Equal(t, c.expected == "", result.Valid, progress.String())
			require.Equal(t, c.expected == "", err == nil, progress.String())
			require.Contains(t, strings.Join(result.Violations, "\n"), c.expected)
		})
	}
}
