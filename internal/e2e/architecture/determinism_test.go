package architecture

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/go/packages"
	"golang.org/x/tools/go/types/typeutil"

	"github.com/samber/lo"
)

var (
	// stableSymbols matches the library symbols whose results are specified, and use no Unicode table.
	stableSymbols = regexp.MustCompile(`^((bufio|cmp|crypto/sha256|encoding/(binary|hex)|errors|fmt|io|iter|math/bits|slices|sync|sync/atomic|unicode/utf8|` +
		`strings|bytes|github.com/tidwall/btree|google.golang.org/protobuf/encoding/protowire)\..*|` +
		`math\.M(ax|in)(Int|Uint)\d*|strconv\.(Itoa|Atoi|(Format|Parse|Append)(Int|Uint))|path\.(Clean|IsAbs|Join))$`)
	unicodeSymbols = regexp.MustCompile(`^(strings|bytes)\.(To(Lower|Upper|Title).*|Title|EqualFold|TrimSpace|Fields|FieldsSeq)$`)
	formatVerb     = regexp.MustCompile(`%[-+# 0-9.]*[a-zA-Z]`)
	// uncheckedPackages have tests that pin what the state machine uses of them.
	uncheckedPackages = []string{"api", "internal/wire/statepb", "internal/wire/workerpb", "certificate", "internal/secret", "internal/state/stable"}
	// uncheckedFiles reach no hash: the first reports errors of reading a snapshot, the state machine does not call the second,
	// and a panic discards its block.
	uncheckedFiles = []string{"table/stream.go", "taskspec/placeholders.go", "panics/panics.go"}
	// unsafeFiles may use package unsafe. They convert no pointer to a number, so no address can reach a result.
	unsafeFiles = regexp.MustCompile(`/internal/state/(prefetch/[^/]+|table/radix)\.go$`)
)

// determinismChecker finds code whose result can differ between builds or runs.
type determinismChecker struct {
	*packages.Package
	violations []string
	// libraryErrors holds the variables to which an error of a library is assigned.
	libraryErrors map[types.Object]bool
}

func (c *determinismChecker) addViolation(node ast.Node, message string) {
	c.violations = append(c.violations, fmt.Sprintf("%s: %s", c.Fset.Position(node.Pos()), message))
}

func isLibraryObject(object types.Object) bool {
	return object != nil && object.Pkg() != nil && !strings.HasPrefix(object.Pkg().Path(), modulePrefix)
}

func hasBasicInfo(valueType types.Type, info types.BasicInfo) bool {
	basic, isBasic := valueType.Underlying().(*types.Basic)
	return isBasic && basic.Info()&info != 0
}

func (c *determinismChecker) checkNode(node ast.Node) (visitsChildren bool) {
	switch node := node.(type) {
	case *ast.Ident:
		c.checkIdentifier(node)
	case *ast.CallExpr:
		c.checkFormat(node)
		// A call such as strings.Fields of a constant sees no input.
		return len(node.Args) != 1 || c.TypesInfo.Types[node.Args[0]].Value == nil || types.ExprString(node.Fun) != "strings.Fields"
	case *ast.RangeStmt:
		if _, isMap := c.TypesInfo.TypeOf(node.X).Underlying().(*types.Map); isMap {
			c.addViolation(node, "the order of a map iteration is random")
		}
	case *ast.BinaryExpr:
		if value := c.TypesInfo.Types[node]; value.Value == nil && hasBasicInfo(value.Type, types.IsFloat) {
			c.addViolation(node, "floating-point results depend on the architecture")
		}
		_, isVariable := node.X.(*ast.Ident)
		return !isVariable || !c.TypesInfo.Types[node.Y].IsNil()
	case *ast.AssignStmt:
		call, isCall := node.Rhs[0].(*ast.CallExpr)
		if variable, isVariable := node.Lhs[len(node.Lhs)-1].(*ast.Ident); isCall && isVariable {
			if object := c.TypesInfo.ObjectOf(variable); object != nil && object.Type().String() == "error" {
				ast.Inspect(call, c.checkNode)
				callee := typeutil.Callee(c.TypesInfo, call)
				c.libraryErrors[object] = isLibraryObject(callee) && !slices.Contains([]string{"cmp", "errors", "fmt"}, callee.Pkg().Path())
				return false
			}
		}
	}
	return true
}

func (c *determinismChecker) checkIdentifier(identifier *ast.Ident) {
	object := c.TypesInfo.Uses[identifier]
	if c.libraryErrors[object] {
		c.addViolation(identifier, "a library can change the text of its error, so only compare it with nil")
	}
	if !isLibraryObject(object) || object.Parent() != object.Pkg().Scope() {
		return
	}
	symbol, position := object.Pkg().Path()+"."+object.Name(), c.Fset.Position(identifier.Pos())
	if object.Pkg().Path() == "unsafe" && unsafeFiles.MatchString(position.Filename) {
		return
	}
	if !stableSymbols.MatchString(symbol) || unicodeSymbols.MatchString(symbol) {
		c.addViolation(identifier, symbol+" can change with its library or with Unicode; see package stable")
	}
	if symbol == "slices.SortFunc" {
		if lines := strings.Split(string(lo.Must(os.ReadFile(position.Filename))), "\n"); !strings.Contains(lines[position.Line-2], "total order") {
			c.addViolation(identifier, `the order of ties is unspecified: use SortStableFunc, or say in the line above why this is a "total order"`)
		}
	}
}

func (c *determinismChecker) checkFormat(call *ast.CallExpr) {
	for formatIndex, argument := range call.Args {
		format := c.TypesInfo.Types[argument].Value
		if format == nil || format.Kind() != constant.String {
			continue
		}
		operands := call.Args[formatIndex+1:]
		for index, verb := range formatVerb.FindAllString(constant.StringVal(format), len(operands)) {
			operandType := c.TypesInfo.TypeOf(operands[index])
			switch letter := verb[len(verb)-1:]; {
			case letter == "q" && !strings.Contains(verb, "+") && (isLibraryObject(typeutil.Callee(c.TypesInfo, call)) || !hasBasicInfo(operandType, types.IsString)):
				c.addViolation(call, verb+" needs a string, and stable.Errorf or stable.Sprintf")
			case !strings.ContainsAny(letter, "qsdxwvtoc"), strings.Contains(operandType.String(), "*"+modulePrefix+"api."):
				c.addViolation(call, "the text that "+verb+" gives for "+operandType.String()+" is unspecified")
			}
		}
	}
}

// findNondeterminism checks the package at directory, and the module's packages that it depends on.
func findNondeterminism(t *testing.T, directory string) []string {
	imports, paths := readImports(t), []string{modulePrefix + directory}
	for index := 0; index < len(paths); index++ {
		for _, imported := range imports[strings.TrimPrefix(paths[index], modulePrefix)] {
			if _, isOwn := imports[imported]; isOwn && !slices.Contains(uncheckedPackages, imported) && !slices.Contains(paths, modulePrefix+imported) {
				paths = append(paths, modulePrefix+imported)
			}
		}
	}
	checker := determinismChecker{libraryErrors: map[types.Object]bool{}}
	for _, checker.Package = range lo.Must(packages.Load(&packages.Config{Mode: packages.LoadSyntax}, paths...)) {
		if len(checker.Errors) > 0 {
			t.Fatal(checker.Errors)
		}
		for _, file := range checker.Syntax {
			if !slices.Contains(uncheckedFiles, checker.Name+"/"+filepath.Base(checker.Fset.File(file.Pos()).Name())) {
				ast.Inspect(file, checker.checkNode)
			}
		}
	}
	return checker.violations
}

func TestStateMachineUsesOnlyDeterministicCode(t *testing.T) {
	for _, violation := range findNondeterminism(t, "internal/state") {
		t.Error(violation)
	}
}

func TestEachKindOfNondeterminismIsFound(t *testing.T) {
	if violations := findNondeterminism(t, "internal/e2e/architecture/testdata/nondeterministic"); len(violations) != 8 {
		t.Errorf("found %d violations, expected 8:\n%s", len(violations), strings.Join(violations, "\n"))
	}
}
