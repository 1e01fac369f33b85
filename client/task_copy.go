package client

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/quorate/quorate/api"
)

// CopyOptions configures CopyFromTask and CopyToTask.
type CopyOptions struct {
	// User runs tar in the container, and owns the files that it creates. The default is the task's user.
	User string
	// Manager is as in ExecOptions.
	Manager string
	// OnSkip, unless nil, is called with the name of each symbolic link or special file that is not copied. The task may have chosen it.
	OnSkip func(name string)
	// OnChange, unless nil, is called with the name of each file that the task has written while it was copied, such as a log. The copy
	// has the size that the file had at first. The calls of both functions do not overlap.
	OnChange func(name string)
}

func (o CopyOptions) reportSkip(name string) {
	if o.OnSkip != nil {
		o.OnSkip(name)
	}
}

// CopyFromTask copies the file or directory at taskPath, in a running container whose image has tar. If localPath is a directory,
// the copy goes into it, and otherwise it gets that path. A taskPath that ends with "/." selects the content of a directory.
// Symbolic links and special files are skipped. No file is replaced before all have arrived. Whatever the task sends, nothing outside of the copy is written.
func (c *Client) CopyFromTask(ctx context.Context, task *api.TaskReference, taskPath, localPath string, options CopyOptions) error {
	if taskPath == "" || localPath == "" {
		return errors.New("a path of the copy is empty")
	}
	directory, name := splitSourcePath(taskPath)
	if info, err := os.Stat(localPath); err == nil && info.IsDir() {
		localPath = filepath.Join(localPath, name)
	} else if strings.HasSuffix(localPath, "/") {
		return fmt.Errorf("%s is not a directory", localPath)
	}
	// The archive and the messages of tar are read concurrently.
	var mutex sync.Mutex
	for _, report := range []*func(name string){&options.OnSkip, &options.OnChange} {
		if original := *report; original != nil {
			*report = func(name string) {
				mutex.Lock()
				defer mutex.Unlock()
				original(name)
			}
		}
	}
	return c.readArchive(ctx, task, directory, name, options, func(archive io.Reader) error {
		return extractArchive(archive, name, localPath, options.reportSkip)
	})
}

// splitSourcePath returns the directory in which to archive name. name is "." for the content of directory.
func splitSourcePath(source string) (directory, name string) {
	directory, name = path.Split(strings.TrimRight(source, "/"))
	if name == "" || name == ".." {
		return source, "."
	}
	return cmp.Or(directory, "."), name
}

// readArchive passes the archive of name in directory to read. A failure of tar or of the session reaches read in place of the end.
func (c *Client) readArchive(
	ctx context.Context, task *api.TaskReference, directory, name string, options CopyOptions, read func(io.Reader) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		writer.CloseWithError(c.runTar(ctx, task, options, nil, writer, "tar", "-c", "-f", "-", "-C", directory, "./"+name))
	}()
	err := read(reader)
	cancel()
	_ = reader.Close()
	<-ended
	return err
}

// CopyToTask copies the file or directory at localPath into a running container whose image has tar, sh, mv and rm, with the rules of
// CopyFromTask. Symbolic links below a directory are copied as links.
func (c *Client) CopyToTask(ctx context.Context, task *api.TaskReference, localPath, taskPath string, options CopyOptions) error {
	if taskPath == "" || localPath == "" {
		return errors.New("a path of the copy is empty")
	}
	info, err := os.Stat(localPath)
	if err != nil {
		return err
	}
	if !info.IsDir() && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is neither a regular file nor a directory", localPath)
	}
	directory := taskPath
	_, name := splitSourcePath(localPath)
	if !requiresDirectory(taskPath) {
		isDirectory, err := c.isTaskDirectory(ctx, task, taskPath, options)
		if err != nil {
			return err
		}
		if !isDirectory {
			directory, name = splitSourcePath(taskPath)
		}
	}
	reader, writer := io.Pipe()
	ended, staging := make(chan struct{}), newTaskStaging()
	go func() {
		defer close(ended)
		writer.CloseWithError(writeArchive(writer, localPath, name, staging.addFile, options.reportSkip))
	}()
	err = c.runTar(ctx, task, options, reader, nil, "sh", "-c", stagedExtraction, "tar", "-x", "-o", "-f", "-", "-C", directory)
	_ = reader.Close()
	<-ended
	return c.finishStaging(ctx, task, options, directory, staging, err)
}

// requiresDirectory reports whether target can only be the path of a directory.
func requiresDirectory(target string) bool {
	_, name := path.Split(target)
	return name == "" || name == "." || name == ".."
}

// isTaskDirectory runs tar, which tells a missing directory from an inaccessible one. It stops tar after the first entry.
func (c *Client) isTaskDirectory(ctx context.Context, task *api.TaskReference, taskPath string, options CopyOptions) (bool, error) {
	options.OnSkip, options.OnChange = nil, nil
	err := c.readArchive(ctx, task, taskPath, ".", options, func(archive io.Reader) error {
		if _, err := tar.NewReader(archive).Next(); !errors.Is(err, io.EOF) {
			return err
		}
		_, err := io.Copy(io.Discard, archive)
		return cmp.Or(err, errEmptyArchive)
	})
	// After any other failure, the copy could replace a link to a directory.
	if failure, hasTarFailed := errors.AsType[*tarError](err); hasTarFailed && failure.lacksDirectory {
		return false, nil
	}
	return err == nil, err
}
