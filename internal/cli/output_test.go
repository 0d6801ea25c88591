package cli

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// exactFieldName matches the names of the JSON fields that hold chain IDs or amounts.
var exactFieldName = regexp.MustCompile(
	`(^|_)(chain|sender|recipient|payer|via|relay|counterparty|subscribers|amount|balance|total|supply)$|^(unsaved|stopped|excluded)_chains$`)

// A JSON number above 2^53 is rounded by jq and JavaScript. The test enumerates the
// results of all commands by their types, so it covers fields that no scenario fills.
func TestEveryCommandPrintsChainIDsAndAmountsAsStrings(t *testing.T) {
	files, info := checkPackageTypes(t)
	walker := &fieldWalker{visited: map[types.Type]bool{}}
	resultCount := 0
	for _, file := range files {
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.CallExpr:
				if types.ExprString(node.Fun) == "printResult" {
					resultCount++
					walker.visitField("", "", info.TypeOf(node.Args[1]))
				}
			case *ast.KeyValueExpr:
				if key, isLiteral := node.Key.(*ast.BasicLit); isLiteral {
					walker.visitField("map", strings.Trim(key.Value, `"`), info.TypeOf(node.Value))
				}
			}
		}
	}
	require.Greater(t, resultCount, len(listCommandConstructors()))
	require.Empty(t, walker.numericFields, "give these fields the type protocol.ChainID or protocol.Amount")
}

// fieldWalker collects the fields that match exactFieldName and encode as JSON numbers.
type fieldWalker struct {
	visited       map[types.Type]bool
	numericFields []string
}

func (w *fieldWalker) visitField(parent, name string, fieldType types.Type) {
	for _, method := range []string{"MarshalJSON", "MarshalText"} {
		if types.NewMethodSet(fieldType).Lookup(nil, method) != nil {
			return
		}
	}
	switch underlying := fieldType.Underlying().(type) {
	case *types.Basic:
		if underlying.Kind() == types.Uint64 && exactFieldName.MatchString(name) {
			w.numericFields = append(w.numericFields, parent+"."+name)
		}
	case interface{ Elem() types.Type }:
		w.visitField(parent, name, underlying.Elem())
	case *types.Struct:
		if w.visited[fieldType] {
			return
		}
		w.visited[fieldType] = true
		for index := range underlying.NumFields() {
			name, options, _ := strings.Cut(reflect.StructTag(underlying.Tag(index)).Get("json"), ",")
			field := underlying.Field(index)
			if name != "-" && !strings.Contains(options, "string") && (field.Exported() || field.Embedded()) {
				w.visitField(types.TypeString(fieldType, (*types.Package).Name), name, field.Type())
			}
		}
	}
}

// checkPackageTypes parses and type-checks the package in the working directory.
func checkPackageTypes(t *testing.T) ([]*ast.File, *types.Info) {
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}").Output()
	require.NoError(t, err)
	exportPaths := map[string]string{}
	for line := range strings.Lines(string(listing)) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), " ")
		exportPaths[importPath] = exportPath
	}
	source, err := build.ImportDir(".", 0)
	require.NoError(t, err)
	fileSet := token.NewFileSet()
	var files []*ast.File
	for _, name := range source.GoFiles {
		file, err := parser.ParseFile(fileSet, name, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		files = append(files, file)
	}
	openExport := func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) }
	checker := types.Config{Importer: importer.ForCompiler(fileSet, "gc", openExport)}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
	_, err = checker.Check(source.Name, fileSet, files, info)
	require.NoError(t, err)
	return files, info
}
