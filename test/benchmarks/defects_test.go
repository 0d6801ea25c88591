package benchmarks

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/test/mutations"
)

// defectVariable is the environment variable that selects the defect of the mutated executable.
const defectVariable = "MUTATION_TEST_DEFECT"

// mutation inserts statements after the only match of anchor in the files of a package.
type mutation struct{ defect, directory, anchor, statements string }

var defectMutations = []mutation{
	{"no records", "internal/replica/engines/v4/rejoin", `\) planUnits\(.*\{`, `return nil`},
	{"early credit", "internal/node/api", `\) addWaiters\(.*\{`, `
		for _, waiter := range waiters { waiter.resolve(&cairnv1.CreditResult{Status: cairnv1.Status_STATUS_CREDITED}) }
		return`},
	{"double payment", "internal/ledger/v4/account", `\) ApplyMessage\(.*\{`, `
		if consumed.Action == v4.ActionAccept && consumed.IsPayment() && consumed.OperationID[15]%64 == 0 { d.Balance += consumed.Amount }`},
	{"double payment", "internal/ledger/v4/account", `\) ApplyOperation\(.*\{`, `
		if decision.Result == protocol.ResultApplied && operation.Kind == protocol.OperationTransfer && operation.ID[15]%64 == 0 {
			d.Balance -= protocol.SumLegs(operation.Legs)
		}`},
	{"no signatures", "internal/replica", `\) verifyInGroups\(.*\{`, `return make([]error, len(checks))`},
	{"no voter signatures", "internal/replica", `\) findError\(\) error \{`, `return nil`},
}

// buildMutatedExecutable builds cairn with every mutation, each guarded by defectVariable. It changes no source file.
func buildMutatedExecutable(t *testing.T) string {
	overlay := mutations.NewOverlay(t)
	for _, m := range defectMutations {
		overlay.ApplySubstitution(mutations.Substitution{
			Directory: m.directory, Pattern: m.anchor, Replacement: fmt.Sprintf("${0}\nif selectedDefect == %q {\n%s\n}", m.defect, m.statements),
		})
		overlay.AddFile(filepath.Join(m.directory, "selected_defect.go"),
			fmt.Sprintf("package %s\nimport \"os\"\nvar selectedDefect = os.Getenv(%q)\n", filepath.Base(m.directory), defectVariable))
	}
	executable := filepath.Join(t.TempDir(), "cairn")
	output, err := exec.CommandContext(t.Context(),
		"go", "build", "-C", overlay.ModuleRoot, "-buildvcs=false", "-overlay", overlay.WriteFiles(), "-o", executable, "./cmd/cairn").CombinedOutput()
	require.NoError(t, err, "a mutation no longer compiles:\n%s", output)
	return executable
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
		{"no voter signatures", capacityCommand + " --duration 5s", "the voters certified a forged transfer"},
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
