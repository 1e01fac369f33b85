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
	"golang.org/x/tools/go/packages"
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

// layer is one entry in the package tables of docs/internals/architecture.md.
type layer struct {
	directory string
	// includesSubpackages is false for the package at the root of a row's directory, whose subpackages have entries.
	includesSubpackages bool
}

var packageTableRow = regexp.MustCompile("(?m)^\\| `([^`]+)` \\| `([^|]+)` \\|")

// readLayers returns the entries of the package tables. A package may import only its own entry and later ones.
func readLayers(t *testing.T) (layers []layer) {
	document, err := fs.ReadFile(moduleFiles, "docs/internals/architecture.md")
	require.NoError(t, err)
	for _, heading := range []string{"Verification", "The product"} {
		_, section, isFound := strings.Cut(string(document), "\n### "+heading+"\n")
		require.True(t, isFound, "docs/internals/architecture.md has no section %q", heading)
		section, _, _ = strings.Cut(section, "\n#")
		for _, row := range packageTableRow.FindAllStringSubmatch(section, -1) {
			for name := range strings.SplitSeq(row[2], "`, `") {
				if name == path.Base(row[1]) {
					layers = append(layers, layer{directory: row[1]})
				} else {
					layers = append(layers, layer{directory: path.Join(row[1], name), includesSubpackages: true})
				}
			}
		}
	}
	return layers
}

func isWithin(name, directory string) bool { return strings.HasPrefix(name+"/", directory+"/") }

// findLayer returns the index of the layer that holds the package name, or -1.
func findLayer(layers []layer, name string) int {
	return slices.IndexFunc(layers, func(candidate layer) bool {
		return name == candidate.directory || candidate.includesSubpackages && isWithin(name, candidate.directory)
	})
}

func TestImportsPointDownTheDocumentedTable(t *testing.T) {
	imports, layers := readImports(t), readLayers(t)
	for _, layer := range layers {
		if _, err := fs.Stat(moduleFiles, layer.directory); err != nil {
			t.Errorf("the tables in docs/internals/architecture.md list %s: %v", layer.directory, err)
		}
	}
	for importer, paths := range imports {
		importerIndex := findLayer(layers, importer)
		if importerIndex < 0 {
			t.Errorf("the tables in docs/internals/architecture.md lack %s", importer)
		}
		for _, imported := range paths {
			if index := findLayer(layers, imported); 0 <= index && index < importerIndex {
				t.Errorf("%s imports %s, which precedes it in docs/internals/architecture.md", importer, imported)
			}
		}
	}
}

// findImportChain returns a chain of imports from name into one of the directories, or nil. It follows only the
// module's own packages.
func findImportChain(imports map[string][]string, name string, directories []string, visited map[string]bool) []string {
	if slices.ContainsFunc(directories, func(directory string) bool { return isWithin(name, directory) }) {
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
		{"internal/verify/model", []string{"api", "certificate", "internal/consensus", "internal/verify/consensustest"}},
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

func TestOnlyTheTestFileSystemLinksPebble(t *testing.T) {
	const pebbleOwner = "github.com/cockroachdb"
	for name, paths := range readImports(t) {
		if name != "internal/verify/faultfs" && slices.ContainsFunc(paths, func(imported string) bool { return isWithin(imported, pebbleOwner) }) {
			t.Errorf("%s imports a package of %s, and must use internal/storage/vfs or internal/verify/faultfs", name, pebbleOwner)
		}
	}
	// Unlike readImports, this follows the imports of other modules too.
	config := &packages.Config{Mode: packages.NeedName | packages.NeedImports | packages.NeedDeps, Dir: "../../.."}
	loaded, err := packages.Load(config, slices.Concat(publicPackages, []string{"./cmd/..."})...)
	require.NoError(t, err)
	require.Zero(t, packages.PrintErrors(loaded))
	require.NotEmpty(t, loaded)
	for dependency := range packages.Postorder(loaded) {
		if isWithin(dependency.PkgPath, pebbleOwner) {
			t.Errorf("a program or a public package depends on %s", dependency.PkgPath)
		}
	}
}
