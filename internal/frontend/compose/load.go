// Package compose turns stack files in the Compose format into service specs and secrets, and compares them with
// what a cluster runs. compose-go parses, interpolates, merges and validates the files. Where its rules differ from
// those of `docker stack deploy`, this package applies Docker's.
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
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/sirupsen/logrus"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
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

	// externalNetworks must exist before the stack is deployed.
	externalNetworks []string
	// undeclaredSecrets holds the names that AddUsedSecret has added.
	undeclaredSecrets []string
	// hasAlternateCredentials is set if a rollback in the cluster tries the registry credentials from both before and after a deploy.
	hasAlternateCredentials bool
}

// Clone returns a copy that a deploy can adapt to the cluster without changing s.
func (s *Stack) Clone() *Stack {
	clone := *s
	clone.Services, clone.Secrets, clone.Notices = slices.Clone(s.Services), slices.Clone(s.Secrets), slices.Clone(s.Notices)
	for index, service := range s.Services {
		clone.Services[index] = service.CloneVT()
	}
	return &clone
}

// disableLibraryLog stops compose-go from writing to standard error. Of its warnings, only the one about unset
// variables applies to stack files, and Load reports that in Stack.Notices.
var disableLibraryLog = sync.OnceFunc(func() { logrus.SetOutput(io.Discard) })

// Load merges files in order, and returns the stack stackName. environment holds KEY=VALUE entries for interpolation.
func Load(ctx context.Context, stackName string, files []File, environment []string) (*Stack, error) {
	if err := spec.ValidateName("stack", stackName); err != nil {
		return nil, err
	}
	stack, err := loadStack(ctx, stackName, files, types.NewMapping(environment))
	return stack, attributeError(files, err)
}

// Merge returns the merged files as one YAML document, and the notices about how they were read.
func Merge(ctx context.Context, files []File, environment []string, skipInterpolation bool) (document []byte, notices []string, err error) {
	reader := &layerReader{stackName: "stack", notices: &noticeSet{}, skipInterpolation: skipInterpolation}
	project, err := reader.loadProject(ctx, files, types.NewMapping(environment))
	if err != nil {
		return nil, nil, attributeError(files, err)
	}
	document, err = project.formatDocument(!skipInterpolation)
	return document, reader.notices.formatLines(), err
}

// attributeError makes err, which may be nil, name the files at fault.
func attributeError(files []File, err error) error {
	if list, isList := errors.AsType[*ProblemsError](err); isList {
		for index, problem := range list.Problems {
			list.Problems[index] = attributeError(files, problem)
		}
		return list
	}
	if attributed, found := errors.AsType[*fileError](err); found {
		return attributed
	} else if err == nil || len(files) == 0 {
		return err
	}
	var paths []string
	for _, file := range files {
		paths = append(paths, file.Path)
	}
	return formatError(paths, err)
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
	project, err := (&layerReader{stackName: stackName, notices: notices}).loadProject(ctx, files, environment)
	if err != nil {
		return nil, err
	}
	problems := reportUnenforcedKeys(project, notices)
	if count := len(project.Services); count == 0 || count > maxServices {
		return nil, fmt.Errorf("services: the stack has %d services, expected 1 to %d", count, maxServices)
	}
	if count := len(project.Secrets); count > maxServices {
		return nil, fmt.Errorf("secrets: the stack has %d secrets, limit %d", count, maxServices)
	}
	stack := &Stack{Name: stackName}
	for _, key := range slices.Sorted(maps.Keys(project.Secrets)) {
		secret, err := loadSecret(stackName, key, project.Secrets[key])
		if err != nil {
			problems = append(problems, fmt.Errorf("secrets.%s: %w", key, err))
			continue
		}
		if slices.ContainsFunc(stack.Secrets, func(other Secret) bool { return other.Name == secret.Name && (!other.External || !secret.External) }) {
			problems = append(problems, fmt.Errorf("secrets.%s: another secret has the name %q", key, secret.Name))
		}
		stack.Secrets = append(stack.Secrets, secret)
	}
	slices.SortFunc(stack.Secrets, func(left, right Secret) int { return cmp.Compare(left.Name, right.Name) })
	defaults, err := project.readStackDefaults(notices)
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(project.Services)) {
		converter := &serviceConverter{defaults: defaults, name: name, stackName: stackName, project: project, notices: notices}
		stack.Services = append(stack.Services, converter.convertService(project.Services[name]))
		problems = append(problems, converter.problems...)
	}
	for name := range project.DisabledServices {
		notices.add("services with profiles are not deployed", name)
	}
	stack.externalNetworks = listExternalNetworks(project.Project, stack.Services)
	stack.Notices = notices.formatLines()
	if len(problems) > 0 {
		return nil, &ProblemsError{Problems: problems, Stack: stack}
	}
	return stack, nil
}

// setCommonOptions turns off the rules of single-host Compose, mostly about networks and volumes, that Swarm does not have.
func setCommonOptions(options *loader.Options) {
	options.SetProjectName("stack", true)
	options.SkipNormalization, options.SkipConsistencyCheck, options.SkipDefaultValues = true, true, true
	options.SkipResolveLabels, options.SkipResolveEnvironment = true, true
}

// loadProject returns the merged files.
func (r *layerReader) loadProject(ctx context.Context, files []File, environment types.Mapping) (_ *project, err error) {
	if len(files) == 0 {
		return nil, errors.New("no stack file is given")
	}
	disableLibraryLog()
	// compose-go merges documents with unchecked type assertions before it validates them.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a value has the wrong type: %v", cause)
		}
	}()
	var details types.ConfigDetails
	if details.WorkingDir, err = filepath.Abs(filepath.Dir(files[0].Path)); err != nil {
		return nil, err
	}
	if err := r.readFiles(ctx, files, details.WorkingDir, environment, nil); err != nil {
		return nil, err
	}
	for _, layer := range r.layers {
		services := getMapping(layer, "services")
		for name := range services {
			service := getMapping(services, name)
			foldEnvironment(service)
			storeAsList(service, "environment")
			storeAsList(service, "labels")
			storeAsList(getMapping(service, "deploy"), "labels")
		}
		details.ConfigFiles = append(details.ConfigFiles, types.ConfigFile{Config: layer})
	}
	merged := &project{}
	model, err := loader.LoadModelWithContext(ctx, details, setCommonOptions,
		loader.WithSupportedAttributes(enforcedKeys, func(attributes []loader.UnsupportedAttribute) { merged.unenforced = attributes }),
		func(options *loader.Options) {
			options.SkipInterpolation, options.SkipValidation, options.ResolvePaths = true, true, false
		})
	if err != nil {
		return nil, err
	}
	return merged, merged.decodeModel(model)
}
