package docker

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret/memlock"
	"github.com/quorate/quorate/internal/worker/driver"
)

// A task's secrets and configs are files in a private directory in memory, each mounted read-only into the container.
// Their content never passes through the engine, which would store it on disk.

const defaultFileMode = 0o444

// fileReference is what a SecretReference and a ConfigFile have in common.
type fileReference interface {
	GetPath() string
	GetUid() uint32
	GetGid() uint32
	GetMode() uint32
}

func (d *Driver) getFilesPrefix() string { return "quorate-" + d.owner + "-" }

// chooseFilesDirectory returns a path that no other user can predict, or "" if the task has no files.
func (d *Driver) chooseFilesDirectory(spec *api.TaskSpec) string {
	if !spec.HasSecretFiles() {
		return ""
	}
	return filepath.Join(d.config.SecretsDirectory, d.getFilesPrefix()+rand.Text())
}

// addFileMounts adds to host the mounts that depend on this machine: masks, submounts, and the task's secrets and configs.
func (d *Driver) addFileMounts(ctx context.Context, t *task, request driver.Task, host *container.HostConfig) error {
	if err := d.completeReadOnlyBinds(ctx, host); err != nil {
		return err
	}
	fileMounts, err := d.writeFiles(ctx, t, request)
	host.Mounts = append(host.Mounts, fileMounts...)
	return err
}

// fileOwner is a user and a group of the host.
type fileOwner struct{ uid, gid int }

// getContainerRoot returns the host's IDs for a container's root, which differ from 0 with dockerd --userns-remap.
func (d *Driver) getContainerRoot(ctx context.Context) (root fileOwner, _ error) {
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil || !slices.Contains(engine.Info.SecurityOptions, "name=userns") {
		return root, err
	}
	// The API exposes the mapping only as the name of the data directory.
	_, err = fmt.Sscanf(filepath.Base(engine.Info.DockerRootDir), "%d.%d", &root.uid, &root.gid)
	if err != nil {
		return root, fmt.Errorf("the engine uses userns-remap, and its data directory %s is not named UID.GID", engine.Info.DockerRootDir)
	}
	return root, nil
}

func (d *Driver) writeFiles(ctx context.Context, t *task, request driver.Task) (mounts []mount.Mount, err error) {
	if t.FilesDirectory == "" {
		return nil, nil
	}
	root, err := d.getContainerRoot(ctx)
	if err != nil {
		return nil, err
	}
	if err = driver.CheckSecretsDirectory(d.config.SecretsDirectory); err == nil {
		err = os.Mkdir(t.FilesDirectory, 0o700)
	}
	var references []fileReference
	addFile := func(reference fileReference, content []byte) {
		if err == nil {
			path := filepath.Join(t.FilesDirectory, strconv.Itoa(len(mounts)))
			mounts = append(mounts, mount.Mount{Type: mount.TypeBind, Source: path, Target: reference.GetPath(), ReadOnly: true})
			references, err = append(references, reference), os.WriteFile(path, content, 0o400)
		}
	}
	for index, secret := range request.Spec.Secrets {
		if !secret.RegistryCredentials {
			addFile(secret, request.Secrets[index])
		}
	}
	for _, config := range request.Spec.GetContainer().GetConfigs() {
		addFile(config, config.Content)
	}
	if err != nil {
		return nil, err
	}
	// This precedes the change of owner, after which the agent may be unable to read a file.
	d.lockFiles(t)
	for index, reference := range references {
		if err := setAccess(mounts[index].Source, reference, root); err != nil {
			return nil, err
		}
	}
	return mounts, nil
}

func setAccess(path string, reference fileReference, root fileOwner) error {
	mode := fs.FileMode(cmp.Or(reference.GetMode(), defaultFileMode)).Perm()
	if err := os.Chmod(path, mode); err != nil {
		return err
	}
	uid, gid := int(reference.GetUid()), int(reference.GetGid())
	err := os.Chown(path, root.uid+uid, root.gid+gid)
	if !errors.Is(err, fs.ErrPermission) {
		return err
	}
	// The owner of a file that all may read, and none may write, makes no difference.
	if uid == 0 && gid == 0 && mode == defaultFileMode {
		return nil
	}
	return fmt.Errorf("the worker needs CAP_CHOWN to give %s the owner %d:%d", reference.GetPath(), uid, gid)
}

// lockFiles keeps the task's files out of swap while the agent runs.
func (d *Driver) lockFiles(t *task) {
	if t.FilesDirectory == "" || !memlock.CanSwap() {
		return
	}
	var err error
	if t.lockedFiles, err = memlock.LockDirectory(t.FilesDirectory); err != nil {
		d.config.Logger.Warn("cannot keep the secrets of a task out of swap", "task", t.ID, "error", err)
	}
}

func (d *Driver) removeFiles(t *task) {
	t.lockedFiles.Unlock()
	if err := os.RemoveAll(t.FilesDirectory); err != nil {
		d.config.Logger.Error("cannot remove the secrets of a task", "task", t.ID, "error", err)
	}
}

// removeOrphanedFiles removes the files of containers that were never created, or were removed while no agent ran.
func (d *Driver) removeOrphanedFiles() error {
	entries, err := os.ReadDir(d.config.SecretsDirectory)
	if err != nil {
		return fmt.Errorf("secrets directory: %w", err)
	}
	isInUse := map[string]bool{}
	for _, t := range d.tasks {
		isInUse[t.FilesDirectory] = true
	}
	for _, entry := range entries {
		if path := filepath.Join(d.config.SecretsDirectory, entry.Name()); strings.HasPrefix(entry.Name(), d.getFilesPrefix()) && !isInUse[path] {
			// Another user may have created the entry, which must not keep the worker from starting.
			if err := os.RemoveAll(path); err != nil {
				d.config.Logger.Error("cannot remove the secrets of an earlier task", "error", err)
			}
		}
	}
	return nil
}
