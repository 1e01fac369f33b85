package architecture

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// markdownPage holds the link destinations and the heading anchors of one Markdown file.
type markdownPage struct {
	destinations []string
	anchors      map[string]bool
}

var nonAnchorCharacters = regexp.MustCompile(`[^\pL\pN_ -]`)

// addAnchor derives an anchor from a heading as GitHub does, with a numeric suffix for a repeated heading.
func (p *markdownPage) addAnchor(heading string) {
	base := strings.ReplaceAll(nonAnchorCharacters.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := base
	for suffix := 1; p.anchors[anchor]; suffix++ {
		anchor = fmt.Sprintf("%s-%d", base, suffix)
	}
	p.anchors[anchor] = true
}

func extractText(node ast.Node, source []byte) string {
	if leaf, isText := node.(*ast.Text); isText {
		return string(leaf.Value(source))
	}
	var content strings.Builder
	for child := node.FirstChild(); child != nil; child = child.NextSibling() {
		content.WriteString(extractText(child, source))
	}
	return content.String()
}

func parseMarkdownPage(t *testing.T, source []byte) *markdownPage {
	page := &markdownPage{anchors: map[string]bool{}}
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	require.NoError(t, ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Heading:
			page.addAnchor(extractText(node, source))
		case *ast.Link:
			page.destinations = append(page.destinations, string(node.Destination))
		case *ast.Image:
			page.destinations = append(page.destinations, string(node.Destination))
		}
		return ast.WalkContinue, nil
	}))
	return page
}

// readMarkdownPages maps the path of each Markdown file outside hidden directories to its page.
func readMarkdownPages(t *testing.T, files fs.FS) map[string]*markdownPage {
	pages := map[string]*markdownPage{}
	require.NoError(t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && entry.Name()[0] == '.':
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		source, err := fs.ReadFile(files, name)
		pages[name] = parseMarkdownPage(t, source)
		return err
	}))
	require.NotEmpty(t, pages)
	return pages
}

// findBrokenLinks describes each relative link whose file or anchor does not exist.
func findBrokenLinks(t *testing.T, files fs.FS) (problems []string) {
	pages := readMarkdownPages(t, files)
	for name, page := range pages {
		for _, destination := range page.destinations {
			link, err := url.Parse(destination)
			require.NoError(t, err, "link in %s", name)
			if link.IsAbs() {
				continue
			}
			target := name
			if link.Path != "" {
				target = path.Join(path.Dir(name), link.Path)
			}
			if _, err := fs.Stat(files, target); err != nil {
				problems = append(problems, fmt.Sprintf("%s links to %s: no such file", name, destination))
			} else if targetPage := pages[target]; targetPage != nil && link.Fragment != "" && !targetPage.anchors[link.Fragment] {
				problems = append(problems, fmt.Sprintf("%s links to %s: no such heading", name, destination))
			}
		}
	}
	return problems
}

func TestMarkdownLinksResolve(t *testing.T) {
	for _, problem := range findBrokenLinks(t, moduleFiles) {
		t.Error(problem)
	}
}

func TestLinkCheckReportsMissingFilesAndHeadings(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("[valid](docs/a.md#the-labs-x-key-1) [directory](docs) [external](https://example.com/#a) " +
			"`[code](none.md)` ![image](none.png) [comment](docs/a.md#comment)\n")},
		"docs/a.md": {Data: []byte("# The lab's `x-key`\n\n## The lab's `x-key`\n\n```sh\n# comment\n```\n\n" +
			"| a |\n| --- |\n| [valid](../README.md) [valid](#the-labs-x-key) [local](#none) |\n")},
	}
	assert.ElementsMatch(t, []string{
		"README.md links to none.png: no such file",
		"README.md links to docs/a.md#comment: no such heading",
		"docs/a.md links to #none: no such heading",
	}, findBrokenLinks(t, files))
}
