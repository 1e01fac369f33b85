package cli

import (
	"bytes"
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/internal/frontend/apijson"
)

// newInspectCommand returns an `inspect` command, which prints a JSON array by default, as Docker's does.
func newInspectCommand[M proto.Message](a *app, use, summary string, get func(*session, context.Context, string) (M, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: summary, Args: cobra.MinimumNArgs(1)}
	isPretty := command.Flags().Bool("pretty", false, "print the fields that are set as indented text")
	a.addTemplateFlag(command, "format,f")
	command.MarkFlagsMutuallyExclusive("pretty", "format")
	command.RunE = a.withSession(func(ctx context.Context, s *session, names []string) error {
		items := make([]M, len(names))
		for index, name := range names {
			var err error
			if items[index], err = get(s, ctx, name); err != nil {
				return err
			}
		}
		var encoded bytes.Buffer
		if err := apijson.Write(&encoded, newArray(items), true); err != nil {
			return err
		}
		switch {
		case *isPretty:
			return a.printPretty(encoded.Bytes())
		case a.template != nil:
			documents, err := apijson.Parse(encoded.Bytes())
			if err != nil {
				return err
			}
			return a.template.writeDocuments(a.stdout, documents.([]any))
		}
		_, err := io.Copy(a.stdout, &encoded)
		return err
	})
	return command
}

// printPretty prints a JSON document as block-style YAML.
func (a *app) printPretty(document []byte) error {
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
	return a.printLines(nil, strings.Split(strings.TrimSpace(text.String()), "\n")...)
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
