package state

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parseSourceFile(t *testing.T, files *token.FileSet, path string) *ast.File {
	file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
	require.NoError(t, err)
	return file
}

// listInterfaceMethods returns the names of the methods of all interfaces in file.
func listInterfaceMethods(file *ast.File) (names []string) {
	for node := range ast.Preorder(file) {
		if declared, isInterface := node.(*ast.InterfaceType); isInterface {
			for _, method := range declared.Methods.List {
				names = append(names, method.Names[0].Name)
			}
		}
	}
	return names
}

// A direct call from one rule to another compiles, and is wrong only at an earlier level that replaces the called rule.
func TestRulesCallEachOtherThroughTheirInterface(t *testing.T) {
	for _, directory := range []string{".", "store", "orchestrator"} {
		files, callCount := token.NewFileSet(), 0
		ruleNames := listInterfaceMethods(parseSourceFile(t, files, filepath.Join(directory, "rules.go")))
		paths, err := filepath.Glob(filepath.Join(directory, "*.go"))
		require.NoError(t, err)
		for _, path := range paths {
			// No level precedes level 1.
			if strings.HasPrefix(filepath.Base(path), "level1") || strings.HasSuffix(path, "_test.go") {
				continue
			}
			for node := range ast.Preorder(parseSourceFile(t, files, path)) {
				if selector, isSelector := node.(*ast.SelectorExpr); isSelector && slices.Contains(ruleNames, selector.Sel.Name) {
					callCount++
					// A replacement may extend the rule of the next level, which it names by its type.
					require.Regexp(t, `(\.rules|Rules|Rules\(\))$`, types.ExprString(selector.X), "%s", files.Position(selector.Pos()))
				}
			}
		}
		require.GreaterOrEqual(t, callCount, len(ruleNames), directory)
	}
}
