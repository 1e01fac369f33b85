package compose

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/types"
)

// declaredService is a service as one file states it, before extends is applied.
type declaredService struct {
	filePath string
	values   mapping
	// resetPaths holds the paths, from the root of the file, of the service's keys with the tag !reset.
	resetPaths [][]string
}

// extendsChecker does for the files that extends loads what checkResetsApplied does for a stack file. The library reads
// those files itself, and does not report their tags.
type extendsChecker struct {
	reader         *layerReader
	environment    types.Mapping
	servicesByPath map[string]map[string]*declaredService
}

// checkExtendedResets fails if a service in layer, the result of file, has a list entry that an extended service resets.
// references holds the values of extends in file that name another file.
func (r *layerReader) checkExtendedResets(
	ctx context.Context, layer mapping, references []mapping, file File, directory string, environment types.Mapping,
) error {
	checker := extendsChecker{reader: r, environment: environment, servicesByPath: map[string]map[string]*declaredService{}}
	if hasReset, err := checker.hasExtendedReset(ctx, references, directory); err != nil || !hasReset {
		return err
	}
	services, err := checker.parseServices(ctx, file, directory, buildEmptyBases(layer))
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(services)) {
		chain, err := checker.listChain(ctx, services, name)
		if err != nil {
			return err
		}
		merged := getMapping(getMapping(layer, "services"), name)
		for index, base := range chain {
			for _, path := range base.resetPaths {
				setsEntry := func(derived *declaredService) bool {
					return hasListEntry(derived.values, path[2:]) || hasMappingEntry(derived.values, path[2:])
				}
				if hasListEntry(merged, path[2:]) && !slices.ContainsFunc(chain[:index], setsEntry) {
					return fmt.Errorf("%s: %w", base.filePath, newIgnoredResetError(path))
				}
			}
		}
	}
	return nil
}

// hasExtendedReset reports whether one of references leads to a service with the tag !reset. It joins directory to their relative paths.
func (c *extendsChecker) hasExtendedReset(ctx context.Context, references []mapping, directory string) (bool, error) {
	for _, reference := range references {
		if path := fmt.Sprint(reference["file"]); !filepath.IsAbs(path) {
			reference["file"] = filepath.Join(directory, path)
		}
		chain, err := c.listChain(ctx, map[string]*declaredService{"": {values: mapping{"extends": reference}}}, "")
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(chain, func(base *declaredService) bool { return len(base.resetPaths) > 0 }) {
			return true, nil
		}
	}
	return false, nil
}

// buildEmptyBases returns the services of layer with an empty value for each key that may be null only if a base has it.
func buildEmptyBases(layer mapping) mapping {
	services, bases := getMapping(layer, "services"), mapping{}
	for name := range services {
		base := mapping{"ports": []any{}, "env_file": []any{}, "depends_on": mapping{}, "build": mapping{}}
		maps.DeleteFunc(base, func(key string, _ any) bool { return getMapping(services, name)[key] == nil })
		bases[name] = base
	}
	return bases
}

// listChain returns services[name], followed by the services that it extends, nearest first.
func (c *extendsChecker) listChain(ctx context.Context, services map[string]*declaredService, name string) (chain []*declaredService, _ error) {
	for service := services[name]; service != nil && !slices.Contains(chain, service); service = services[name] {
		chain = append(chain, service)
		reference := getMapping(service.values, "extends")
		name, _ = reference["service"].(string)
		if path, hasFile := reference["file"].(string); hasFile {
			if c.servicesByPath[path] == nil {
				content, err := readFile(path, MaxFileBytes)
				if err != nil {
					return nil, err
				}
				if c.servicesByPath[path], err = c.parseServices(ctx, File{Path: path, Content: content}, filepath.Dir(path), mapping{}); err != nil {
					return nil, fmt.Errorf("%s: %w", path, err)
				}
			}
			services = c.servicesByPath[path]
		}
	}
	return chain, nil
}

// parseServices returns the services of file by name, merged into baseServices. Their relative paths are resolved against directory.
func (c *extendsChecker) parseServices(ctx context.Context, file File, directory string, baseServices mapping) (map[string]*declaredService, error) {
	model, err := c.reader.loadModel(ctx, file, directory, c.environment, baseServices, func(options *loader.Options) {
		options.SkipExtends, options.SkipValidation = true, true
	})
	if err != nil {
		return nil, err
	}
	services := map[string]*declaredService{}
	for name := range getMapping(model, "services") {
		services[name] = &declaredService{filePath: file.Path, values: getMapping(getMapping(model, "services"), name)}
	}
	resetPaths, err := findResetPaths(file.Content, "!reset")
	for _, path := range resetPaths {
		if len(path) > 2 && path[0] == "services" && services[path[1]] != nil {
			services[path[1]].resetPaths = append(services[path[1]].resetPaths, path)
		}
	}
	return services, err
}

// hasMappingEntry reports whether path, which is not empty, names a key of a mapping below parent.
func hasMappingEntry(parent mapping, path []string) bool {
	for ; len(path) > 1; path = path[1:] {
		parent = getMapping(parent, path[0])
	}
	_, found := parent[path[0]]
	return found
}
