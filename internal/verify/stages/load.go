package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/build"
	"go/doc"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/tools/go/packages"
)

// smallLimitsTag is the build tag with which the simulator reaches the limits on blocks.
const smallLimitsTag = "smalllimits"

// test is a top-level test, a fuzz target, or an example with an output.
type test struct {
	// module is the directory of the test's Go module.
	module      string
	packagePath string
	name        string
	traits      traits
	// needsSmallLimits is set if the test's file compiles only with smallLimitsTag.
	needsSmallLimits bool
}

var testName = regexp.MustCompile(`^(Test|Fuzz)($|\P{Ll})`)

// loadTests returns the tests of the packages that match patterns in the directory module. It compiles nothing, and leaves
// type errors to the compiler.
func loadTests(module string, patterns []string) (tests []test, _ error) {
	moduleDirectory, err := filepath.Abs(module)
	if err != nil {
		return nil, err
	}
	isOwnFile := func(path string) bool { return strings.HasPrefix(path, moduleDirectory+string(filepath.Separator)) }
	roots, err := packages.Load(&packages.Config{
		Mode: packages.LoadAllSyntax | packages.NeedForTest, Dir: moduleDirectory, Tests: true,
		BuildFlags: []string{"-tags", smallLimitsTag}, Env: append(os.Environ(), "CGO_ENABLED=0"),
		ParseFile: func(fileSet *token.FileSet, path string, source []byte) (*ast.File, error) {
			file, err := parser.ParseFile(fileSet, path, source, parser.ParseComments|parser.SkipObjectResolution)
			if !isOwnFile(path) || strings.HasSuffix(path, ".pb.go") {
				removeFunctionBodies(file)
			}
			return file, err
		},
	}, patterns...)
	if err != nil {
		return nil, fmt.Errorf("load the packages %q: %w", patterns, err)
	}
	graph, packageTraits := referenceGraph{}, map[string]traits{}
	for loaded := range packages.Postorder(roots) {
		for _, problem := range loaded.Errors {
			if problem.Kind != packages.TypeError {
				return nil, problem
			}
		}
		for _, file := range loaded.Syntax {
			if !isOwnFile(loaded.Fset.File(file.Pos()).Name()) {
				continue
			}
			declared, err := parseDirectives(file.Doc)
			if err = errors.Join(err, graph.addFile(loaded, file)); err != nil {
				return nil, fmt.Errorf("package %s: %w", loaded.PkgPath, err)
			}
			packageTraits[strings.TrimSuffix(loaded.PkgPath, "_test")] |= declared
		}
	}
	for _, loaded := range roots {
		for _, file := range loaded.Syntax {
			path := loaded.Fset.File(file.Pos()).Name()
			if !strings.HasSuffix(path, "_test.go") {
				continue
			}
			inherited, needsSmallLimits := packageTraits[loaded.ForTest], !matchesBuildTags(path)
			if !matchesBuildTags(path, "race", smallLimitsTag) {
				inherited |= omitsRaceDetector
			}
			for _, name := range listTestNames(file) {
				collected := inherited | graph.collectTraits(name.Pos(), map[token.Pos]bool{})
				tests = append(tests, test{module, loaded.ForTest, name.Name, collected, needsSmallLimits})
			}
		}
	}
	return tests, nil
}

// removeFunctionBodies saves the time to check the types of code whose references do not matter.
func removeFunctionBodies(file *ast.File) {
	for _, node := range file.Decls {
		if function, isFunction := node.(*ast.FuncDecl); isFunction {
			function.Body = nil
		}
	}
}

func matchesBuildTags(path string, tags ...string) bool {
	buildContext := build.Default
	buildContext.BuildTags = tags
	// The file has just been parsed, so it can be read.
	isMatch, _ := buildContext.MatchFile(filepath.Split(path))
	return isMatch
}

// listTestNames returns the names of the functions in file that `go test` runs.
func listTestNames(file *ast.File) (names []*ast.Ident) {
	examples := doc.Examples(file)
	for _, node := range file.Decls {
		function, isFunction := node.(*ast.FuncDecl)
		if !isFunction || function.Recv != nil || function.Name.Name == "TestMain" {
			continue
		}
		isCheckedExample := slices.ContainsFunc(examples, func(example *doc.Example) bool {
			return "Example"+example.Name == function.Name.Name && (example.Output != "" || example.EmptyOutput)
		})
		if isCheckedExample || testName.MatchString(function.Name.Name) {
			names = append(names, function.Name)
		}
	}
	return names
}
