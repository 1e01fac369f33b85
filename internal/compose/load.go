// Package compose turns stack files in the Compose format into service specs and secrets, and compares them with
// what a cluster runs. compose-go parses, interpolates, merges and validates the files.
package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/mattn/go-shellwords"
	"github.com/sirupsen/logrus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/fleet/spec"
)

// File is a stack file.
type File struct {
	// Path names the file in messages. Relative paths in all files start at the directory of the first one.
	Path    string
	Content []byte
}

// Stack is the desired state that stack files describe.
type Stack struct {
	Name string
	// Services is sorted by name. Each one is valid.
	Services []*api.ServiceSpec
	// Secrets is sorted by name.
	Secrets []Secret
	// Notices has a line for each thing in the files that has no effect, or not the effect that it has in Swarm.
	Notices []string
}

// silenceLibraryLog stops compose-go from writing to standard error. Of its warnings, only the one about unset
// variables applies to stack files, and Load reports that in Stack.Notices.
var silenceLibraryLog = sync.OnceFunc(func() { logrus.SetOutput(io.Discard) })

// Load merges files in order, and returns the stack stackName. environment holds KEY=VALUE entries for interpolation.
func Load(ctx context.Context, stackName string, files []File, environment []string) (*Stack, error) {
	if err := spec.ValidateName("stack", stackName); err != nil {
		return nil, err
	}
	if len(files) == 0 {
		return nil, errors.New("no stack file is given")
	}
	var paths []string
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	stack, err := loadStack(ctx, stackName, files, types.NewMapping(environment))
	if err != nil {
		return nil, formatError(paths, err)
	}
	return stack, nil
}

// decodingErrorPattern matches how compose-go names the key of a value that it cannot decode.
var decodingErrorPattern = regexp.MustCompile(`^decoding failed due to the following error\(s\): '(\w+)\[([^]]+)\]([^']*)'`)

// formatError returns err on one line, in the form FILE: KEY: CAUSE. If the library does not say which of the
// files is at fault, it names all.
func formatError(paths []string, err error) error {
	message := decodingErrorPattern.ReplaceAllString(strings.Join(strings.Fields(err.Error()), " "), "$1.$2$3:")
	for _, path := range paths {
		for _, prefix := range []string{"validating ", "failed to parse "} {
			if cause, found := strings.CutPrefix(message, prefix+path+": "); found {
				return fmt.Errorf("%s: %s", path, cause)
			}
		}
	}
	return fmt.Errorf("%s: %s", strings.Join(paths, ", "), message)
}

func loadStack(ctx context.Context, stackName string, files []File, environment types.Mapping) (*Stack, error) {
	notices := &noticeSet{}
	project, err := loadProject(ctx, stackName, files, environment, notices)
	if err != nil {
		return nil, err
	}
	if count := len(project.Services); count == 0 || count > maxServices {
		return nil, fmt.Errorf("services: the stack has %d services, expected 1 to %d", count, maxServices)
	}
	if count := len(project.Secrets); count > maxServices {
		return nil, fmt.Errorf("secrets: the stack has %d secrets, limit %d", count, maxServices)
	}
	stack := &Stack{Name: stackName}
	secretNames := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(project.Secrets)) {
		secret, err := loadSecret(stackName, key, project.Secrets[key], environment)
		if err != nil {
			return nil, fmt.Errorf("secrets.%s: %w", key, err)
		}
		if slices.ContainsFunc(stack.Secrets, func(other Secret) bool { return other.Name == secret.Name && (!other.External || !secret.External) }) {
			return nil, fmt.Errorf("secrets.%s: another secret has the name %q", key, secret.Name)
		}
		stack.Secrets, secretNames[key] = append(stack.Secrets, secret), secret.Name
	}
	slices.SortFunc(stack.Secrets, func(left, right Secret) int { return cmp.Compare(left.Name, right.Name) })
	for _, name := range slices.Sorted(maps.Keys(project.Services)) {
		converter := &serviceConverter{name: name, secretNames: secretNames, notices: notices}
		service, err := converter.convertService(stackName, project.Services[name])
		if err != nil {
			return nil, err
		}
		stack.Services = append(stack.Services, service)
	}
	for name := range project.DisabledServices {
		notices.add("services with profiles are not deployed", name)
	}
	stack.Notices = notices.formatLines()
	return stack, nil
}

func loadProject(ctx context.Context, stackName string, files []File, environment types.Mapping, notices *noticeSet) (project *types.Project, err error) {
	silenceLibraryLog()
	// compose-go merges documents with unchecked type assertions before it validates them.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a value has the wrong type: %v", cause)
		}
	}()
	details := types.ConfigDetails{Environment: environment}
	if details.WorkingDir, err = filepath.Abs(filepath.Dir(files[0].Path)); err != nil {
		return nil, err
	}
	for _, file := range files {
		// Without content, even empty content, the library would open the path.
		details.ConfigFiles = append(details.ConfigFiles, types.ConfigFile{Filename: file.Path, Content: append([]byte{}, file.Content...)})
	}
	var truncatedCommands []loader.UnsupportedAttribute
	project, err = loader.LoadWithContext(ctx, details, func(options *loader.Options) {
		options.UnsupportedAttributesCheck = &loader.UnsupportedAttributesCheck{
			Supported: enforcedKeys,
			Patterns: []loader.UnsupportedAttributePattern{
				{Path: "services.*.command", Detect: hasShellOperator},
				{Path: "services.*.entrypoint", Detect: hasShellOperator},
			},
			Report: func(attributes []loader.UnsupportedAttribute) {
				for _, attribute := range attributes {
					if attribute.Path.Matches("services.*.command") || attribute.Path.Matches("services.*.entrypoint") {
						truncatedCommands = append(truncatedCommands, attribute)
					} else {
						notices.addUnenforcedKey(attribute.Path)
					}
				}
			},
		}
		options.SetProjectName(loader.NormalizeProjectName(stackName), true)
		// Both implement rules of single-host Compose, mostly about networks and volumes, that Swarm does not have.
		options.SkipNormalization, options.SkipConsistencyCheck = true, true
		options.SkipResolveLabels = true
		options.Interpolate.Substitute = func(text string, lookup template.Mapping) (string, error) {
			notices.addUnsetVariables(text, lookup)
			return template.Substitute(text, lookup)
		}
	})
	if err == nil && len(truncatedCommands) > 0 {
		return nil, fmt.Errorf(`%s: %s has an unquoted ; & | < or >, and no shell runs it: quote the character, or write sh -c "..."`,
			truncatedCommands[0].Path.String(), spec.Quote(fmt.Sprint(truncatedCommands[0].Value)))
	}
	return project, err
}

// hasShellOperator reports whether compose-go would silently drop the rest of a command string: its word splitter
// stops at the first shell operator.
func hasShellOperator(command any) bool {
	text, _ := command.(string)
	parser := shellwords.NewParser()
	_, err := parser.Parse(text)
	return err == nil && parser.Position >= 0
}
