package main

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"strings"

	"golang.org/x/tools/go/packages"
)

// declaration is a function, a method or a package variable.
type declaration struct {
	traits     traits
	references []token.Pos
}

// referenceGraph maps the position of a declaration's name to the declaration. It has no edges for calls through an interface.
type referenceGraph map[token.Pos]*declaration

func (g referenceGraph) addFile(loaded *packages.Package, file *ast.File) error {
	isTestFile := strings.HasSuffix(loaded.Fset.File(file.Pos()).Name(), "_test.go")
	addDeclaration := func(name *ast.Ident, node ast.Node, declared traits) {
		added := &declaration{traits: declared}
		for child := range ast.Preorder(node) {
			identifier, _ := child.(*ast.Ident)
			switch object := loaded.TypesInfo.Uses[identifier].(type) {
			case *types.Func:
				added.traits |= getReferenceTraits(object.FullName(), isTestFile)
				added.references = append(added.references, object.Pos())
			case *types.Var:
				if object.Kind() == types.PackageVar {
					added.references = append(added.references, object.Pos())
				}
			}
		}
		if declared.has(isDeterministic) {
			added = &declaration{traits: declared &^ isDeterministic}
		}
		g[name.Pos()] = added
	}
	for _, node := range file.Decls {
		switch node := node.(type) {
		case *ast.FuncDecl:
			declared, err := parseDirectives(node.Doc)
			if err != nil {
				return fmt.Errorf("%s: %w", loaded.Fset.Position(node.Pos()), err)
			}
			addDeclaration(node.Name, node, declared)
		case *ast.GenDecl:
			for _, spec := range node.Specs {
				if values, isValue := spec.(*ast.ValueSpec); isValue {
					for _, name := range values.Names {
						addDeclaration(name, values, 0)
					}
				}
			}
		}
	}
	return nil
}

// collectTraits returns the traits of all declarations that are reachable from position and not in visited.
func (g referenceGraph) collectTraits(position token.Pos, visited map[token.Pos]bool) traits {
	found := g[position]
	if found == nil || visited[position] {
		return 0
	}
	visited[position] = true
	collected := found.traits
	for _, reference := range found.references {
		collected |= g.collectTraits(reference, visited)
	}
	return collected
}
