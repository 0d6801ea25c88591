package mutations

import (
	"flag"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var shouldRunMutations = flag.Bool("mutations.run", false, "run TestEachMutationFailsItsTest, which takes minutes")

// mutation is a deliberate bug, and the test that must detect it.
type mutation struct {
	name         string
	substitution Substitution
	// testName may continue with a slash and a pattern for subtests, and then with a space and flags.
	testDirectory, testName string
	// expectedOutput is a regular expression that distinguishes the bug from other failures of the test.
	expectedOutput string
}

func TestEachMutationMatchesTheSource(t *testing.T) {
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			overlay := NewOverlay(t)
			overlay.ApplySubstitution(m.substitution)
			functionName, _, _ := strings.Cut(strings.Fields(m.testName)[0], "/")
			testSources := slices.Collect(maps.Values(overlay.readSources(m.testDirectory, "*_test.go")))
			isDeclared := strings.Contains(strings.Join(testSources, ""), "func "+functionName+"(")
			require.True(t, isDeclared, "%s has no test %s", m.testDirectory, functionName)
		})
	}
}

func TestEachMutationFailsItsTest(t *testing.T) {
	if !*shouldRunMutations {
		t.Skip("needs -mutations.run, which \"make mutations\" sets")
	}
	temporaryDirectory := t.TempDir()
	for _, m := range listMutations() {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			overlay := NewOverlay(t)
			overlay.ApplySubstitution(m.substitution)
			testName, testFlags, _ := strings.Cut(m.testName, " ")
			testPattern := "^" + strings.ReplaceAll(testName, "/", "$/^") + "$"
			command := exec.CommandContext(t.Context(), "go", "test", "-C", overlay.ModuleRoot,
				"-count=1", "-failfast", "-vet=off", "-run", testPattern, "./"+m.testDirectory)
			command.Args = append(command.Args, strings.Fields(testFlags)...)
			// GOFLAGS also applies to an executable that the test builds. The other variables discard what a failed test keeps.
			command.Env = append(os.Environ(),
				"GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+overlay.WriteFiles(), "TMPDIR="+temporaryDirectory, "RAPID_NOFAILFILE=true")

			output, err := command.CombinedOutput()

			require.Error(t, err, "%s passes with the mutation", m.testName)
			require.Contains(t, string(output), "--- FAIL: ", "the mutation does not compile, or the test did not finish")
			require.Regexp(t, m.expectedOutput, string(output))
		})
	}
}
