package client

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/link"
)

// tar writes to an entry's path, so an interrupted copy would leave a part of a file in place of the earlier one. A copy to a task therefore
// extracts each file into a staging directory beside its target, which is on the same file system, and renames all once they have arrived.

const (
	// stagedExtraction runs tar with its arguments if the image has the programs that must follow it.
	stagedExtraction = `for name in mv rm; do command -v $name >/dev/null || { echo "the image lacks $name" >&2; exit 127; }; done; exec tar "$@"`
	// maxPathBatch keeps the arguments of one mv or rm below the kernel's limit.
	maxPathBatch = 256
	// maxGroupCommands bounds the commands between two braces. A shell recurses once for each, and 25,000 can overflow its stack.
	maxGroupCommands = 256
	// stagingRemovalTimeout bounds the removal of the staging directories after a failed copy.
	stagingRemovalTimeout = 5 * time.Second
)

// taskStaging lists the files that an archive has put in staging directories.
type taskStaging struct {
	directoryName string
	// parents has the directories with files, in the order of the archive, and fileNames the files of each.
	parents   []string
	fileNames map[string][]string
}

func newTaskStaging() *taskStaging {
	return &taskStaging{directoryName: ".quorate-" + rand.Text(), fileNames: map[string][]string{}}
}

// addFile returns the entry's name under which to extract the file with the final name.
func (s *taskStaging) addFile(name string) string {
	parent, base := path.Split(name)
	if s.fileNames[parent] == nil {
		s.parents = append(s.parents, parent)
	}
	s.fileNames[parent] = append(s.fileNames[parent], base)
	return path.Join(parent, s.directoryName, base)
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// formatScript returns the script that removes the staging directories below directory. With installs, it first renames their files.
func (s *taskStaging) formatScript(directory string, installs bool) string {
	if !path.IsAbs(directory) {
		directory = "./" + directory
	}
	var commands, stagingPaths []string
	for _, parent := range s.parents {
		target := directory + "/" + parent
		stagingPaths = append(stagingPaths, quoteForShell(target+s.directoryName))
		for batch := range slices.Chunk(s.fileNames[parent], maxPathBatch) {
			if !installs {
				break
			}
			var sources []string
			for _, name := range batch {
				sources = append(sources, quoteForShell(target+s.directoryName+"/"+name))
			}
			commands = append(commands, "mv -f "+strings.Join(sources, " ")+" "+quoteForShell(target))
		}
	}
	for batch := range slices.Chunk(stagingPaths, maxPathBatch) {
		commands = append(commands, "rm -rf "+strings.Join(batch, " "))
	}
	// The shell runs nothing of a script that lacks the last closing brace.
	var script strings.Builder
	script.WriteString("{\n")
	for group := range slices.Chunk(commands, maxGroupCommands) {
		script.WriteString("{\n" + strings.Join(group, "\n") + "\n}\n")
	}
	script.WriteString("}\n")
	return script.String()
}

// finishStaging renames the files of staging if extractionError is nil. It tries to remove those that remain after an error.
func (c *Client) finishStaging(
	ctx context.Context, task *api.TaskReference, options CopyOptions, directory string, staging *taskStaging, extractionError error,
) error {
	runScript := func(ctx context.Context, installs bool) error {
		messages := &tarMessages{}
		exitCode, err := c.Exec(ctx, task, ExecOptions{
			Command: []string{"sh", "-e"}, User: options.User, Manager: options.Manager,
			Stdin: strings.NewReader(staging.formatScript(directory, installs)), Stderr: messages,
		})
		if messages.finishLine(); err == nil && exitCode != 0 {
			return fmt.Errorf("only a part of the files may have been replaced; sh in the task exited with %d: %s",
				exitCode, link.QuoteRemoteText(strings.TrimSpace(string(messages.failure.output))))
		}
		return err
	}
	err := extractionError
	if len(staging.parents) == 0 {
		return err
	}
	if err == nil {
		err = runScript(ctx, true)
	}
	if err != nil {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stagingRemovalTimeout)
		defer cancel()
		// The first error usually explains this one.
		_ = runScript(ctx, false)
	}
	return err
}
