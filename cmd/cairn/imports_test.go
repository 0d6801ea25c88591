package main

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// layers orders the directories of internal, lowest first. Those that it omits import only each other.
var layers = []string{"protocol", "fault", "recovery", "peer", "engine", "ledger", "clientlib", "storage", "genesis", "replica", "ops", "node", "lab", "cli"}

func TestImportsBetweenDirectoriesRunOneWay(t *testing.T) {
	findLayer := func(path string) int {
		directory, _, _ := strings.Cut(path, "/")
		return slices.Index(layers, directory)
	}
	const root = "../../internal/"
	require.NoError(t, fs.WalkDir(os.DirFS(root), ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), root+path, nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, spec := range file.Imports {
			if imported, found := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), "github.com/corvane-pay/cairn/internal/"); found {
				require.LessOrEqual(t, findLayer(imported), findLayer(path), "%s imports %s", path, imported)
			}
		}
		return nil
	}))
}
