package docker

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/certificate"
)

// The value of ownerLabel derives from the path of the driver's directory and is then stored there, so that the worker
// finds its containers both after the directory was moved and after it was wiped. To survive the two in turn, a moved
// directory's value is also the target of a symbolic link in memory, which lasts as long as any container can run.

func (d *Driver) deriveOwner() string {
	hash := certificate.HashTagged("quorate/container-owner/v1", []byte(d.config.Directory))
	return fmt.Sprintf("%x", hash[:6])
}

func (d *Driver) getOwnerAliasPath() string {
	return filepath.Join(d.config.SecretsDirectory, "quorate-owner-"+d.deriveOwner())
}

// loadOwner sets d.owner.
func (d *Driver) loadOwner() error {
	path := filepath.Join(d.config.Directory, "owner")
	stored, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if d.owner = string(stored); d.owner == "" {
		d.owner = d.readOwnerAlias()
		return renameio.WriteFile(path, []byte(d.owner), 0o600)
	}
	if d.owner != d.readOwnerAlias() {
		if err := renameio.Symlink(d.owner, d.getOwnerAliasPath()); err != nil {
			d.config.Logger.Warn("cannot note the owner of the containers outside the moved data directory", "error", err)
		}
	}
	return nil
}

// readOwnerAlias returns the derived value unless this user has created an alias. Any user can write the directory.
func (d *Driver) readOwnerAlias() string {
	if info, err := os.Lstat(d.getOwnerAliasPath()); err == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() {
		if owner, err := os.Readlink(d.getOwnerAliasPath()); err == nil {
			return owner
		}
	}
	return d.deriveOwner()
}

// removeOwnerAlias ignores errors, because an alias without containers is harmless.
func (d *Driver) removeOwnerAlias() { _ = os.Remove(d.getOwnerAliasPath()) }
