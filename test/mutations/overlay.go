// Package mutations compiles deliberate bugs into the product through the go command's
// -overlay flag, to show that tests detect them. It changes no source file.
package mutations

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/ops/config"
)

// Substitution replaces the only match of the regular expression Pattern in the non-test files of
// Directory, which is relative to the module's root. In Replacement, ${0} is the match.
// If a refactoring removes the match, move the substitution to the code that now does that job.
type Substitution struct{ Directory, Pattern, Replacement string }

// Overlay holds changed and added source files.
type Overlay struct {
	// ModuleRoot is an absolute path.
	ModuleRoot string

	t             *testing.T
	sourcesByPath map[string]string
}

// NewOverlay returns an empty Overlay for a test in a subdirectory of test/.
func NewOverlay(t *testing.T) *Overlay {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	return &Overlay{ModuleRoot: root, t: t, sourcesByPath: map[string]string{}}
}

// readSources returns, by absolute path, the current content of the files in directory whose names match glob.
func (o *Overlay) readSources(directory, glob string) map[string]string {
	paths, err := filepath.Glob(filepath.Join(o.ModuleRoot, directory, glob))
	require.NoError(o.t, err)
	sources := map[string]string{}
	for _, path := range paths {
		source, isChanged := o.sourcesByPath[path]
		if !isChanged {
			content, err := os.ReadFile(path)
			require.NoError(o.t, err)
			source = string(content)
		}
		sources[path] = source
	}
	return sources
}

// ApplySubstitution fails the test unless the pattern has exactly one match.
func (o *Overlay) ApplySubstitution(substitution Substitution) {
	pattern, matchCount := regexp.MustCompile(substitution.Pattern), 0
	for path, source := range o.readSources(substitution.Directory, "*.go") {
		if matches := pattern.FindAllStringIndex(source, -1); len(matches) > 0 && !strings.HasSuffix(path, "_test.go") {
			matchCount += len(matches)
			o.sourcesByPath[path] = pattern.ReplaceAllString(source, substitution.Replacement)
		}
	}
	require.Equal(o.t, 1, matchCount, "a substitution no longer applies: matches of %s in %s", substitution.Pattern, substitution.Directory)
}

// AddFile adds a file at path, which is relative to the module's root.
func (o *Overlay) AddFile(path, source string) {
	o.sourcesByPath[filepath.Join(o.ModuleRoot, path)] = source
}

// WriteFiles writes the overlay to a temporary directory, and returns the value for -overlay.
func (o *Overlay) WriteFiles() string {
	outputDirectory, replacements := o.t.TempDir(), map[string]string{}
	for path, source := range o.sourcesByPath {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(o.t, os.WriteFile(replacements[path], []byte(source), config.PublicFileMode))
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	require.NoError(o.t, config.WriteJSON(overlayPath, map[string]any{"Replace": replacements}, config.PublicFileMode))
	return overlayPath
}
