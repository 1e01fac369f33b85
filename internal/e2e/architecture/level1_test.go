package architecture

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"
)

// level1DispatchPoints lists, for each package, the declarations of its level1*.go files that other files may use.
var level1DispatchPoints = map[string][]string{
	"state":        {"getRules", "migrateLevel1", "level1ClassCount"},
	"orchestrator": {"selectRules", "migrateLevel1"},
	"scheduler":    {"getRules"},
	"query":        {"getRules"},
	"store":        {"clearLevel2Fields", "getMinOutageWorkers"},

	// These open the files of release 0.1.0.
	"consensus": {"markLevel1Root", "isInLevel1Window"},
	"node": {
		"getMarkPath", "readMark", "retireMark", "isAuthoritative", "isRetired",
		"version1Content", "convertVersion1Commit", "readRecord", "adoptVersion1",
	},

	// These serve a cluster between its upgrade and the raise of its level, or refuse a rolling upgrade from level 1.
	"manager":   {"getReplayWeight", "runReplicaUnlessRollingFromLevel1", "checkLevel1Upgrade", "rollingUpgradeError"},
	"transport": {"ChannelLevel1Probe", "level1ProbeALPN"},
	"client":    {"checkLevel1EventFilters"},
	"compose":   {"countsCompletions"},
}

var featureLevelName = regexp.MustCompile(`(?i)featureLevel(\(\))?$`)

type level1Checker struct {
	*packages.Package
	// uses maps "package.name", for each declaration of a level1*.go file, to a position at which another file uses it.
	uses       map[string]token.Position
	violations []string
}

func (c *level1Checker) isInLevel1File(position token.Pos) bool {
	return strings.HasPrefix(filepath.Base(c.Fset.Position(position).Filename), "level1")
}

func (c *level1Checker) addViolation(node ast.Node, message string) {
	c.violations = append(c.violations, fmt.Sprintf("%s: %s", c.Fset.Position(node.Pos()), message))
}

func (c *level1Checker) checkNode(node ast.Node) (visitsChildren bool) {
	switch node := node.(type) {
	case *ast.BinaryExpr:
		isComparison := node.Op.Precedence() == token.EQL.Precedence()
		if isComparison && (c.areLevel1Operands(node.X, node.Y) || c.areLevel1Operands(node.Y, node.X)) {
			c.addViolation(node, "the feature level is compared with 1 or 2")
		}
	case *ast.Ident:
		c.checkUse(node)
	}
	return true
}

func (c *level1Checker) areLevel1Operands(level, number ast.Expr) bool {
	value := c.TypesInfo.Types[number].Value
	return value != nil && slices.Contains([]string{"1", "2"}, value.String()) && featureLevelName.MatchString(types.ExprString(level))
}

func (c *level1Checker) checkUse(identifier *ast.Ident) {
	object := c.TypesInfo.Uses[identifier]
	if object == nil || object.Pkg() == nil {
		return
	}
	if method, isFunction := object.(*types.Func); isFunction && method.Signature().Recv() != nil {
		receiver := method.Signature().Recv().Type()
		if types.IsInterface(receiver) {
			return
		}
		if isRule(method, receiver) {
			c.addViolation(identifier, method.Name()+" is called directly, which bypasses its replacement at feature level 1")
		}
	}
	if c.isInLevel1File(object.Pos()) {
		c.uses[object.Pkg().Name()+"."+object.Name()] = c.Fset.Position(identifier.Pos())
	}
}

// isRule reports whether method belongs to an interface *Rules of its package that receiver implements.
func isRule(method *types.Func, receiver types.Type) bool {
	scope := method.Pkg().Scope()
	return !method.Exported() && slices.ContainsFunc(scope.Names(), func(name string) bool {
		rules, isInterface := scope.Lookup(name).Type().Underlying().(*types.Interface)
		if !isInterface || !strings.HasSuffix(name, "Rules") {
			return false
		}
		listed, _, _ := types.LookupFieldOrMethod(rules, false, method.Pkg(), method.Name())
		return listed != nil && types.Implements(receiver, rules)
	})
}

// findLevel1Violations checks the files of the packages at paths, other than level1*.go, against dispatchPoints.
func findLevel1Violations(t *testing.T, dispatchPoints map[string][]string, paths ...string) []string {
	loaded, err := packages.Load(&packages.Config{Mode: packages.LoadSyntax}, paths...)
	require.NoError(t, err)
	checker := level1Checker{uses: map[string]token.Position{}}
	for _, checker.Package = range loaded {
		require.Empty(t, checker.Errors)
		for _, file := range checker.Syntax {
			if !checker.isInLevel1File(file.Pos()) && !ast.IsGenerated(file) {
				ast.Inspect(file, checker.checkNode)
			}
		}
	}
	for packageName, names := range dispatchPoints {
		for _, name := range names {
			key := packageName + "." + name
			if _, isUsed := checker.uses[key]; !isUsed {
				checker.violations = append(checker.violations, fmt.Sprintf("the dispatch point %s is unused", key))
			}
			delete(checker.uses, key)
		}
	}
	for key, position := range checker.uses {
		checker.violations = append(checker.violations, fmt.Sprintf("%s: %s is declared in a level1*.go file, and is no dispatch point", position, key))
	}
	return checker.violations
}

func TestLevel1IsTestedOnlyInItsOwnFiles(t *testing.T) {
	t.Parallel()
	var paths []string
	for directory := range readImports(t) {
		if !isWithin(directory, "internal/verify") && !isWithin(directory, "internal/e2e") {
			paths = append(paths, modulePrefix+directory)
		}
	}
	for _, violation := range findLevel1Violations(t, level1DispatchPoints, paths...) {
		t.Error(violation)
	}
}

func TestEachKindOfLevel1ViolationIsFound(t *testing.T) {
	violations := findLevel1Violations(t, map[string][]string{"levels": {"getRules", "migrate"}}, "./testdata/levels")
	expected := []string{
		`planner.go:15:\d+: the feature level is compared`,
		`planner.go:16:\d+: the feature level is compared`,
		`planner.go:17:\d+: countSteps is called directly`,
		`levels.migrate is unused`,
		`planner.go:14:\d+: levels.isLevel1 is declared`,
	}
	require.Len(t, violations, len(expected))
	for index, pattern := range expected {
		require.Regexp(t, pattern, violations[index])
	}
}
