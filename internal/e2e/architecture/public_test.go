package architecture

import (
	"fmt"
	"go/types"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/tools/go/packages"

	"github.com/quorate/quorate/internal/verify/release"
)

var publicPackages = []string{"./api/...", "./certificate/...", "./client/..."}

// loadDeclarations returns the type of each exported name, field and method of the packages that patterns match in
// directory, by names such as client.Outcome.Err. The types have full package paths and no parameter names.
func loadDeclarations(t *testing.T, directory string, patterns ...string) map[string]string {
	loaded, err := packages.Load(&packages.Config{Mode: packages.NeedName | packages.NeedTypes, Dir: directory, BuildFlags: []string{"-trimpath"}}, patterns...)
	require.NoError(t, err)
	require.Zero(t, packages.PrintErrors(loaded))
	declarations := map[string]string{}
	for _, loadedPackage := range loaded {
		scope := loadedPackage.Types.Scope()
		for _, name := range scope.Names() {
			if object := scope.Lookup(name); object.Exported() {
				addDeclaration(declarations, loadedPackage.Name+"."+name, object)
			}
		}
	}
	require.NotEmpty(t, declarations)
	return declarations
}

func addDeclaration(declarations map[string]string, name string, object types.Object) {
	declarations[name] = formatType(object.Type())
	if _, isType := object.(*types.TypeName); !isType {
		return
	}
	var members []types.Object
	for _, receiver := range []types.Type{object.Type(), types.NewPointer(object.Type())} {
		for method := range types.NewMethodSet(receiver).Methods() {
			members = append(members, method.Obj())
		}
	}
	if structure, isStruct := object.Type().Underlying().(*types.Struct); isStruct {
		members = append(members, listFields(structure)...)
	} else if !types.IsInterface(object.Type()) {
		declarations[name] += " " + formatType(object.Type().Underlying())
	}
	for _, member := range members {
		if member.Exported() {
			declarations[name+"."+member.Name()] = formatType(member.Type())
		}
	}
}

// listFields returns the fields of structure, with the promoted ones.
func listFields(structure *types.Struct) (fields []types.Object) {
	for field := range structure.Fields() {
		fields = append(fields, field)
		fieldType := field.Type()
		if pointer, isPointer := fieldType.(*types.Pointer); isPointer {
			fieldType = pointer.Elem()
		}
		if embedded, isStruct := fieldType.Underlying().(*types.Struct); isStruct && field.Embedded() {
			fields = append(fields, listFields(embedded)...)
		}
	}
	return fields
}

var parameterNamePattern = regexp.MustCompile(`(\(|, )\w+ `)

func formatType(declared types.Type) string {
	return parameterNamePattern.ReplaceAllString(types.TypeString(types.Unalias(declared), nil), "$1")
}

// listInternalUses returns the names of the declarations whose types name an internal package.
func listInternalUses(declarations map[string]string) []string {
	internalTypePattern := regexp.MustCompile(`/internal/[\w/]+\.`)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(declarations)), func(name string) bool {
		return !internalTypePattern.MatchString(declarations[name])
	})
}

func TestPublicSignaturesNameNoInternalType(t *testing.T) {
	assert.Empty(t, listInternalUses(loadDeclarations(t, "../../..", publicPackages...)))
}

func TestInternalTypesAreFoundInEveryKindOfDeclaration(t *testing.T) {
	declarations := loadDeclarations(t, ".", "./testdata/internaltypes")
	for name, declared := range declarations {
		// The example is itself in an internal directory.
		declarations[name] = strings.ReplaceAll(declared, modulePrefix+"internal/e2e/architecture/testdata/", "")
	}
	assert.Equal(t, []string{
		"internaltypes.Alias", "internaltypes.Callback", "internaltypes.Function", "internaltypes.Interface.Method",
		"internaltypes.Struct.Field", "internaltypes.Struct.PromotedField", "internaltypes.Struct.PromotedMethod", "internaltypes.Variable",
	}, listInternalUses(declarations))
}

// readUserDocuments returns the README and the pages of the source tree in directory.
func readUserDocuments(t *testing.T, directory string) (text string) {
	files := os.DirFS(directory)
	names, err := fs.Glob(files, "docs/*.md")
	require.NoError(t, err)
	for _, name := range append(names, "README.md") {
		content, err := fs.ReadFile(files, name)
		require.NoError(t, err)
		text += string(content)
	}
	return text
}

func TestDocumentedNamesOfEveryReleaseKeepTheirTypes(t *testing.T) {
	release.RunForEachRelease(t, compareDocumentedNames)
}

func compareDocumentedNames(t *testing.T, releaseDirectory string) {
	isDocumented := map[string]bool{}
	for _, code := range regexp.MustCompile("(?s)```.*?```|`[^`]+`").FindAllString(readUserDocuments(t, releaseDirectory), -1) {
		for _, word := range regexp.MustCompile(`\w+`).FindAllString(code, -1) {
			isDocumented[word] = true
		}
	}
	released, current := loadDeclarations(t, releaseDirectory, publicPackages...), loadDeclarations(t, "../../..", publicPackages...)
	comparedCount := 0
	for name, expected := range released {
		// In package client, all members of a documented type count. Elsewhere, the member must be documented too.
		words := strings.Split(name, ".")[1:]
		if strings.HasPrefix(name, "client.") && slices.ContainsFunc(words, func(word string) bool { return isDocumented[word] }) ||
			isDocumented[words[0]] && isDocumented[words[len(words)-1]] {
			comparedCount++
			assert.Equal(t, expected, current[name], name)
		}
	}
	require.Greater(t, comparedCount, 50)
}

func TestDocumentedCodeOfEveryReleaseCompilesInAnotherModule(t *testing.T) {
	release.RunForEachRelease(t, compileDocumentedCode)
}

func compileDocumentedCode(t *testing.T, releaseDirectory string) {
	examples := ""
	for _, block := range regexp.MustCompile("(?s)```go\n(.*?)```").FindAllStringSubmatch(readUserDocuments(t, releaseDirectory), -1) {
		// The other blocks are fragments of the contributor's guide.
		if strings.Contains(block[1], "(ctx") {
			examples += block[1]
		}
	}
	require.NotEmpty(t, examples)
	root, err := filepath.Abs("../../..")
	require.NoError(t, err)
	requirements, err := fs.ReadFile(moduleFiles, "go.mod")
	require.NoError(t, err)
	checksums, err := fs.ReadFile(moduleFiles, "go.sum")
	require.NoError(t, err)
	module, directory := strings.TrimSuffix(modulePrefix, "/"), t.TempDir()
	for name, content := range map[string]string{
		"go.mod": strings.Replace(string(requirements), module, "example.org/user", 1) + fmt.Sprintf("require %s v0.0.0\nreplace %[1]s => %q\n", module, root),
		"go.sum": string(checksums),
		"main.go": fmt.Sprintf(`package main
			import ("context"; %q; %q)
			var _ api.Query
			func setBackends(any) {}
			func main() { _ = runExample(context.Background()) }
			func runExample(ctx context.Context) error {
				%s
				_ = service
				return err
			}`, module+"/api", module+"/client", examples),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	release.BuildProgram(t, directory, "example.org/user")
}
