package architecture

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/quorate/quorate/"

var moduleFiles = os.DirFS("../../..")

// readImports maps each package of the module to the imports of its files, tests excluded, under all build tags.
// The module's own packages are named by their directories.
func readImports(t *testing.T) map[string][]string {
	imports := map[string][]string{}
	require.NoError(t, fs.WalkDir(moduleFiles, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "bench" || entry.Name() == "testdata" || name != "." && entry.Name()[0] == '.'):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(moduleFiles, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
		if err != nil {
			return err
		}
		paths := imports[path.Dir(name)]
		for _, spec := range file.Imports {
			paths = append(paths, strings.TrimPrefix(strings.Trim(spec.Path.Value, `"`), modulePrefix))
		}
		slices.Sort(paths)
		imports[path.Dir(name)] = slices.Compact(paths)
		return nil
	}))
	return imports
}

// readLayers returns the directories in the first column of the package table, in reading order.
func readLayers(t *testing.T) (layers []string) {
	document, err := fs.ReadFile(moduleFiles, "docs/architecture.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(document), "\n## Packages\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, row := range regexp.MustCompile("(?m)^\\| (`[^|]*`) \\|").FindAllStringSubmatch(section, -1) {
		layers = append(layers, strings.Split(strings.ReplaceAll(row[1], "`", ""), ", ")...)
	}
	return layers
}

func isWithin(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

// findLayer returns the index of the directory that holds the package name, or -1.
func findLayer(directories []string, name string) int {
	return slices.IndexFunc(directories, func(directory string) bool { return isWithin(name, directory) })
}

func TestImportsPointDownTheDocumentedTable(t *testing.T) {
	imports, layers := readImports(t), readLayers(t)
	for _, layer := range layers {
		if _, err := fs.Stat(moduleFiles, layer); err != nil {
			t.Errorf("the table in docs/architecture.md lists %s: %v", layer, err)
		}
	}
	for importer, paths := range imports {
		importerLayer := findLayer(layers, importer)
		if importerLayer < 0 {
			t.Errorf("the table in docs/architecture.md lacks %s", importer)
		}
		for _, imported := range paths {
			if layer := findLayer(layers, imported); 0 <= layer && layer < importerLayer {
				t.Errorf("%s imports %s, which precedes it in docs/architecture.md", importer, imported)
			}
		}
	}
}

// findImportChain returns a chain of imports from name into one of the directories, or nil. It follows only the
// module's own packages.
func findImportChain(imports map[string][]string, name string, directories []string, visited map[string]bool) []string {
	if findLayer(directories, name) >= 0 {
		return []string{name}
	}
	if visited[name] {
		return nil
	}
	visited[name] = true
	for _, imported := range imports[name] {
		if chain := findImportChain(imports, imported, directories, visited); chain != nil {
			return append([]string{name}, chain...)
		}
	}
	return nil
}

func TestIndependentPackagesDoNotImportEachOther(t *testing.T) {
	imports := readImports(t)
	replication := []string{"internal/consensus", "internal/replica"}
	managerSide := slices.Concat(replication, []string{"internal/state", "internal/manager"})
	inputOutput := []string{"internal/storage", "internal/wire/transport", "os"}
	for _, rule := range []struct {
		root      string
		forbidden []string
	}{
		{"cmd/quorate", []string{"internal/verify", "internal/e2e", "testing"}},
		{"internal/worker", slices.Concat(managerSide, []string{"client"})},
		{"internal/worker/guard", slices.Concat(inputOutput, []string{"internal/worker/driver", "net"})},
		{"client", managerSide},
		{"internal/replica", []string{"internal/state"}},
		{"internal/consensus", slices.Concat(inputOutput, []string{"internal/state", "net"})},
		{"internal/state", slices.Concat(inputOutput, replication, []string{"math/rand"})},
		{"certificate", []string{"internal"}},
		{"internal/verify/audit", []string{"internal/verify/lab"}},
	} {
		if _, isKnown := imports[rule.root]; !isKnown {
			t.Errorf("package %s does not exist", rule.root)
		}
		for name := range imports {
			if !isWithin(name, rule.root) {
				continue
			}
			if chain := findImportChain(imports, name, rule.forbidden, map[string]bool{}); chain != nil {
				t.Errorf("forbidden dependency: %s", strings.Join(chain, " -> "))
			}
		}
	}
}
