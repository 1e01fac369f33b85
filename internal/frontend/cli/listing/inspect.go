package listing

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/wire/apijson"
)

// NewInspectCommand returns an `inspect` command, which prints a JSON array by default, as Docker's does.
func NewInspectCommand[M any](
	a *app.App, use, summary string, get func(*app.Connection, context.Context, string) (M, error),
) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.MinimumNArgs(1)}
	isPretty := command.Flags().Bool("pretty", false, "print the fields that are set as indented text")
	a.AddTemplateFlag(command, "format,f")
	command.MarkFlagsMutuallyExclusive("pretty", "format")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, names []string) error {
		items := make([]any, len(names))
		for index, name := range names {
			var err error
			if items[index], err = get(conn, ctx, name); err != nil {
				return err
			}
		}
		var encoded bytes.Buffer
		if err := apijson.Write(&encoded, items, true); err != nil {
			return err
		}
		switch {
		case *isPretty:
			return printPretty(a, encoded.Bytes())
		case a.Template != nil:
			documents, err := apijson.Parse(encoded.Bytes())
			if err != nil {
				return err
			}
			return a.Template.WriteDocuments(a.Stdout, documents.([]any))
		}
		_, err := io.Copy(a.Stdout, &encoded)
		return err
	})
	return command
}

// printPretty prints a JSON document as block-style YAML.
func printPretty(a *app.App, document []byte) error {
	var root yaml.Node
	if err := yaml.Unmarshal(document, &root); err != nil {
		return err
	}
	simplifyNode(&root)
	var text strings.Builder
	encoder := yaml.NewEncoder(&text)
	encoder.SetIndent(2)
	if err := encoder.Encode(&root); err != nil {
		return err
	}
	return a.PrintLines(nil, strings.Split(strings.TrimSpace(text.String()), "\n")...)
}

// simplifyNode removes JSON's quotes and brackets from node, and the members that have their type's zero value.
func simplifyNode(node *yaml.Node) {
	node.Style = 0
	for _, child := range node.Content {
		simplifyNode(child)
	}
	for index := len(node.Content) - 2; node.Kind == yaml.MappingNode && index >= 0; index -= 2 {
		// A count of 0 is information.
		if value := node.Content[index+1]; len(value.Content) == 0 && (value.Value == "" || value.Tag == "!!null" || value.Tag == "!!bool" && value.Value == "false") {
			node.Content = slices.Delete(node.Content, index, index+2)
		}
	}
}
