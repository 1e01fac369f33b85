package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/dotenv"
	"github.com/compose-spec/compose-go/v2/interpolation"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/types"
	"github.com/docker/go-connections/nat"
)

// mapping is a YAML mapping.
type mapping = map[string]any

func getMapping(parent mapping, key string) mapping {
	child, _ := parent[key].(mapping)
	return child
}

// layerReader reads stack files into layers. A layer is one file after interpolation, with its paths, commands and
// environment resolved. As in `docker stack deploy`, that happens before files are merged.
type layerReader struct {
	stackName         string
	skipInterpolation bool
	notices           *noticeSet
	// layers is in merge order. A layer no longer has the values that a later one replaces.
	layers []mapping
	// origins has an entry for each of layers.
	origins []layerOrigin
	// scope identifies the entries of include through which the current file is read, outermost first.
	scope []includeEntry
	// included holds the files that an include has read.
	included  []includedFile
	fileCount int
}

// fileError is an error that is attributed to one stack file.
type fileError struct {
	path string
	err  error
}

func (e *fileError) Error() string { return formatError([]string{e.path}, e.err).Error() }

// readFiles appends the layers of files. Relative paths in all of them start at directory. includers holds the paths of
// the files that include them.
func (r *layerReader) readFiles(ctx context.Context, files []File, directory string, environment types.Mapping, includers []string) error {
	for _, file := range files {
		if r.fileCount++; r.fileCount > maxFiles {
			return fmt.Errorf("the stack has more than %d files", maxFiles)
		}
		err := r.readLayer(ctx, file, directory, environment, includers)
		if _, isAttributed := errors.AsType[*fileError](err); isAttributed {
			return err
		} else if err != nil {
			return &fileError{file.Path, err}
		}
	}
	return nil
}

// loadModel lets the library parse and interpolate file. Its relative paths start at directory. Its services are merged
// into baseServices.
func (r *layerReader) loadModel(
	ctx context.Context, file File, directory string, environment types.Mapping, baseServices mapping, setOptions func(*loader.Options),
) (mapping, error) {
	var duplicateOptions *interpolation.Options
	model, err := loader.LoadModelWithContext(ctx, types.ConfigDetails{
		WorkingDir: directory, Environment: environment.Clone(),
		// The first entry makes the library accept a file that has only a version.
		ConfigFiles: []types.ConfigFile{{Filename: file.Path, Config: mapping{"services": baseServices}}, {Filename: file.Path, Content: file.Content}},
	}, setCommonOptions, func(options *loader.Options) {
		// The library's include would read .env.
		options.SkipInclude, options.SkipInterpolation = true, r.skipInterpolation
		options.SetProjectName(loader.NormalizeProjectName(r.stackName), true)
		options.Interpolate.Substitute = func(text string, lookUp template.Mapping) (string, error) {
			return interpolate(text, lookUp, func(string) {})
		}
		options.Interpolate.TypeCastMapping = maps.Clone(options.Interpolate.TypeCastMapping)
		options.Interpolate.TypeCastMapping["services.*.volumes.[].tmpfs.mode"] = func(text string) (any, error) {
			// As in YAML, a leading 0 selects octal.
			mode, err := strconv.ParseUint(text, 0, 16)
			return int(mode), err
		}
		if !r.skipInterpolation {
			duplicateOptions = new(*options.Interpolate)
		}
	}, setOptions)
	if err != nil {
		return nil, err
	}
	return model, checkDuplicateEntries(file.Content, duplicateOptions)
}

func (r *layerReader) readLayer(ctx context.Context, file File, directory string, environment types.Mapping, includers []string) error {
	resetPaths, err := findResetPaths(file.Content, "!reset", "!override")
	if err != nil {
		return err
	}
	mountOptions := mountOptionChecker{loadedTexts: map[string]bool{}}
	var fileReferences []mapping
	extendsLocally := false
	layer, err := r.loadModel(ctx, file, directory, environment, mapping{}, func(options *loader.Options) {
		options.Listeners = append(options.Listeners, func(event string, metadata map[string]any) {
			if event == "extends" && metadata["file"] != nil {
				fileReferences = append(fileReferences, maps.Clone(metadata))
			} else if event == "extends" {
				extendsLocally = true
			}
		})
		options.Interpolate.Substitute = func(text string, lookUp template.Mapping) (string, error) {
			substituted, err := interpolate(text, lookUp, func(name string) { r.notices.add("unset variables were replaced by the empty string", name) })
			mountOptions.addText(substituted)
			return substituted, err
		}
	})
	if err != nil {
		return err
	}
	if err := checkResetsApplied(layer, file.Content, extendsLocally); err != nil {
		return err
	}
	if err := r.checkExtendedResets(ctx, layer, fileReferences, file, directory, environment); err != nil {
		return fmt.Errorf("extends: %w", err)
	}
	var includes []types.IncludeConfig
	if err := loader.Transform(layer["include"], &includes); err != nil {
		return fmt.Errorf("include: %w", err)
	}
	delete(layer, "include")
	outerScope, fileNumber := r.scope, r.fileCount
	for index, include := range includes {
		r.scope = append(slices.Clip(outerScope), includeEntry{fileNumber, index})
		if err := r.readInclude(ctx, include, directory, environment, append(slices.Clip(includers), file.Path)); err != nil {
			return fmt.Errorf("include: %w", err)
		}
	}
	r.scope = outerScope
	services := getMapping(layer, "services")
	mountOptions.omitLoadedTexts(services)
	for _, name := range slices.Sorted(maps.Keys(services)) {
		service := getMapping(services, name)
		if err := cmp.Or(expandPortRanges(service), mountOptions.checkService(service), r.splitCommands(name, service), r.resolveEnvironment(service, environment)); err != nil {
			return fmt.Errorf("services.%s.%w", name, err)
		}
	}
	return r.appendLayer(layer, file.Path, includers, resetPaths)
}

func (r *layerReader) readInclude(ctx context.Context, include types.IncludeConfig, directory string, environment types.Mapping, includers []string) error {
	resolvePath := func(path string) string {
		if filepath.IsAbs(path) {
			return path
		}
		return filepath.Join(directory, path)
	}
	if len(include.Path) == 0 {
		return errors.New("an entry has no path")
	}
	var files []File
	for _, path := range include.Path {
		if path = resolvePath(path); slices.Contains(includers, path) {
			return fmt.Errorf("%s includes itself", path)
		}
		content, err := readFile(path, MaxFileBytes)
		if err != nil {
			return err
		}
		files = append(files, File{Path: path, Content: content})
	}
	defaults := types.Mapping{}
	for _, path := range include.EnvFile {
		text, err := readTextFile(resolvePath(path))
		if err != nil {
			return err
		}
		variables, err := dotenv.UnmarshalWithLookup(text, environment.Clone().Merge(defaults).Resolve)
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		maps.Copy(defaults, variables)
	}
	directory, environment = resolvePath(cmp.Or(include.ProjectDirectory, filepath.Dir(files[0].Path))), environment.Clone().Merge(defaults)
	files = r.omitIncludedFiles(files, directory, environment, includers)
	return r.readFiles(ctx, files, directory, environment, includers)
}

// expandPortRanges publishes a target on every port of its range, as Swarm does. It leaves a range that is too long.
func expandPortRanges(service mapping) error {
	ports, _ := service["ports"].([]any)
	var expanded []any
	for _, entry := range ports {
		port, isParsed := entry.(mapping)
		if !isParsed {
			// With SkipInterpolation, the library leaves the whole list as it is if it cannot parse an entry.
			return fmt.Errorf("ports: %v cannot be parsed without interpolation; use the long syntax, with published and target", ports)
		}
		first, last, err := nat.ParsePortRange(fmt.Sprint(port["published"]))
		if err != nil || len(expanded)+int(last-first) >= MaxPorts {
			expanded = append(expanded, port)
			continue
		}
		for published := first; published <= last; published++ {
			port["published"] = fmt.Sprint(published)
			expanded = append(expanded, maps.Clone(port))
		}
	}
	if expanded != nil {
		service["ports"] = expanded
	}
	return nil
}

// splitCommands replaces command strings by lists, because the library would split them by other rules than Docker's.
func (r *layerReader) splitCommands(name string, service mapping) error {
	for _, key := range []string{"entrypoint", "command"} {
		text, isString := service[key].(string)
		if !isString {
			continue
		}
		words, notice, err := SplitCommand(text)
		if err != nil {
			return fmt.Errorf("%s: %w", key, err)
		}
		if notice != "" {
			r.notices.add(notice, name)
		}
		list := make([]any, len(words))
		for index, word := range words {
			list[index] = word
		}
		service[key] = list
	}
	return nil
}

// resolveEnvironment turns env_file and environment into mappings of variables. They stay apart until foldEnvironment,
// because a later file can reset either.
func (r *layerReader) resolveEnvironment(service mapping, environment types.Mapping) error {
	var files []types.EnvFile
	if err := loader.Transform(service["env_file"], &files); err != nil {
		return fmt.Errorf("env_file: %w", err)
	}
	variables := mapping{}
	for index, file := range files {
		entries, err := ReadEnvironmentFile(file.Path, func(key string) (string, bool) {
			value, found := environment[key]
			if !found {
				r.notices.add(UnsetEntryNotice, key)
			}
			return value, found
		})
		_, statesRequired := service["env_file"].([]any)[index].(mapping)["required"]
		if isOptional := statesRequired && !bool(file.Required); err != nil && (!isOptional || !errors.Is(err, fs.ErrNotExist)) {
			return fmt.Errorf("env_file: %w", err)
		}
		for _, entry := range entries {
			key, value, _ := strings.Cut(entry, "=")
			isQuoted := len(value) > 1 && strings.ContainsAny(value[:1], `"'`) && value[0] == value[len(value)-1]
			if isQuoted || strings.Contains(value, " #") || strings.HasSuffix(value, " ") {
				r.notices.add("quotes, comments and trailing spaces in an env_file are part of the value, as in Docker", key)
			}
			variables[key] = r.quoteLiteral(value)
		}
	}
	stated := maps.Clone(convertToMapping(service["environment"]))
	service["env_file"], service["environment"] = maps.Clone(variables), stated
	maps.Copy(variables, stated)
	for key, value := range variables {
		if callerValue, found := environment[key]; found && value == nil {
			stated[key] = r.quoteLiteral(callerValue)
		} else if value == "" && callerValue != "" {
			r.notices.add("empty environment values stay empty, where Docker would use the caller's (write KEY without = for that)", key)
		}
	}
	return nil
}

// quoteLiteral returns value, which is not from a stack file, in the form that the other values of a layer have.
func (r *layerReader) quoteLiteral(value string) string {
	if r.skipInterpolation {
		return escapeVariables(value)
	}
	return value
}

// foldEnvironment merges the two mappings of resolveEnvironment into environment.
func foldEnvironment(service mapping) {
	variables := mapping{}
	for _, key := range []string{"env_file", "environment"} {
		maps.Copy(variables, getMapping(service, key))
		delete(service, key)
	}
	if len(variables) > 0 {
		service["environment"] = variables
	}
}

// convertToMapping accepts a mapping, or a list of KEY=VALUE and KEY entries. The value of KEY is nil.
func convertToMapping(value any) mapping {
	if converted, isMapping := value.(mapping); isMapping {
		return converted
	}
	converted := mapping{}
	entries, _ := value.([]any)
	for _, entry := range entries {
		key, text, hasValue := strings.Cut(fmt.Sprint(entry), "=")
		if converted[key] = nil; hasValue {
			converted[key] = text
		}
	}
	return converted
}

// storeAsList converts the mapping parent[key] to a list of KEY=VALUE and KEY entries, which is the form that
// enforcedKeys names.
func storeAsList(parent mapping, key string) {
	var entries []any
	pairs := getMapping(parent, key)
	for _, name := range slices.Sorted(maps.Keys(pairs)) {
		if value := pairs[name]; value != nil {
			name += "=" + fmt.Sprint(value)
		}
		entries = append(entries, name)
	}
	if entries != nil {
		parent[key] = entries
	}
}
