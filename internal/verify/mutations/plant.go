package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

var (
	errNotApplicable = errors.New("the replacement does not apply")
	errBuildFailed   = errors.New("the code does not compile")
	errNoBaseline    = errors.New("the test does not pass without the bug")
	errSurvived      = errors.New("the test passes with the bug")
	errNoVerdict     = errors.New("the test crashed, timed out or did not run")
)

// testTimeout is above the waits of all tests, so that they fail with their own message.
const testTimeout = "5m"

// plantedBug is one text replacement in a production file, and the test that must fail because of it.
type plantedBug struct {
	name string
	// file is relative to the module root, and holds original exactly once.
	file, original, replacement string
	// test is a package directory and a top-level test function, separated by a space.
	test string
	// tags are the build tags that the test needs.
	tags string
}

func findModuleRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("find the module root with go list: %w", err)
	}
	return strings.TrimSpace(string(output)), nil
}

// buildMutant returns the content of the file with the bug in it.
func (b plantedBug) buildMutant(root string) ([]byte, error) {
	source, err := os.ReadFile(filepath.Join(root, b.file))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errNotApplicable, err)
	}
	if count := bytes.Count(source, []byte(b.original)); count != 1 {
		return nil, fmt.Errorf("%w: %s holds %q %d times, expected once", errNotApplicable, b.file, b.original, count)
	}
	return bytes.Replace(source, []byte(b.original), []byte(b.replacement), 1), nil
}

// checkCaught returns nil if the test passes without the bug and fails with it, and the output of the last run.
func (b plantedBug) checkCaught(ctx context.Context, root string) (testOutput string, err error) {
	mutant, err := b.buildMutant(root)
	if err != nil {
		return "", err
	}
	directory, err := os.MkdirTemp("", "quorate-mutation-")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	mutantPath, overlayPath := filepath.Join(directory, "mutant.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(struct{ Replace map[string]string }{map[string]string{filepath.Join(root, b.file): mutantPath}})
	if err = errors.Join(err, os.WriteFile(mutantPath, mutant, 0o600), os.WriteFile(overlayPath, overlay, 0o600)); err != nil {
		return "", err
	}

	// The go command caches a pass, so bugs that share a test share this run.
	if hasPassed, output, err := b.runTest(ctx, root); err != nil || !hasPassed {
		return output, errors.Join(errNoBaseline, err)
	}
	hasPassed, output, err := b.runTest(ctx, root, "-count=1", "-overlay="+overlayPath)
	if hasPassed {
		return "", errSurvived
	}
	return output, err
}

// runTest returns an error unless the test itself reports a pass or a failure. A panic is no verdict, because it may
// come from a careless replacement and not from the bug.
func (b plantedBug) runTest(ctx context.Context, root string, flags ...string) (hasPassed bool, output string, err error) {
	directory, name, _ := strings.Cut(b.test, " ")
	flags = append(flags, "-tags="+b.tags)
	command := exec.CommandContext(ctx, "go", append([]string{"test", "./" + directory, "-json", "-vet=off", "-timeout=" + testTimeout, "-run=^" + name + "$"}, flags...)...)
	var text bytes.Buffer
	command.Dir, command.Stderr = root, &text
	// A property test would otherwise save its counterexample in the source tree.
	command.Env = append(os.Environ(), "RAPID_NOFAILFILE=true")
	events, runErr := command.Output()
	err = errors.Join(errNoVerdict, runErr)
	hasPanicked := false
	for decoder := json.NewDecoder(bytes.NewReader(events)); decoder.More(); {
		var event struct{ Action, Test, Output string }
		if err := decoder.Decode(&event); err != nil {
			return false, text.String(), fmt.Errorf("decode the output of go test: %w", err)
		}
		text.WriteString(event.Output)
		hasPanicked = hasPanicked || strings.HasPrefix(event.Output, "panic: ")
		switch {
		case event.Action == "build-fail":
			err = errBuildFailed
		case event.Test == name && (event.Action == "pass" || event.Action == "fail"):
			hasPassed, err = event.Action == "pass", nil
		}
	}
	if hasPanicked {
		return false, text.String(), errNoVerdict
	}
	return hasPassed, text.String(), err
}
