package orchestrator

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/internal/state/store"
	"github.com/stretchr/testify/require"
)

// A direct call of another rule compiles, and is wrong only at a level that replaces the called rule.
func TestRulesCallEachOtherThroughTheirInterface(t *testing.T) {
	var ruleNames []string
	for _, rules := range []reflect.Type{
		reflect.TypeFor[orchestratorRules](), reflect.TypeFor[revisionRules](), reflect.TypeFor[taskRules](),
		reflect.TypeFor[rolloutRules](), reflect.TypeFor[replicaRules](), reflect.TypeFor[workerRules](),
	} {
		for method := range rules.Methods() {
			ruleNames = append(ruleNames, method.Name)
		}
	}
	paths, err := filepath.Glob("*.go")
	require.NoError(t, err)
	files, callCount := token.NewFileSet(), 0
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasPrefix(path, "level1_") }) {
		file, err := parser.ParseFile(files, path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if selector, isSelector := node.(*ast.SelectorExpr); isSelector && slices.Contains(ruleNames, selector.Sel.Name) {
				callCount++
				// A replacement may extend the rule of the next level, which it names by its type.
				require.Regexp(t, `\.rules$|Rules$`, types.ExprString(selector.X), "%s", files.Position(selector.Pos()))
			}
		}
	}
	require.GreaterOrEqual(t, callCount, len(ruleNames))
}

func TestSelectionOfRulesAllocatesNothing(t *testing.T) {
	for level := uint32(1); level <= newestFeatureLevel; level++ {
		o := New(store.New(level))
		require.Zero(t, testing.AllocsPerRun(10, o.selectRules), "feature level %d", level)
	}
}
