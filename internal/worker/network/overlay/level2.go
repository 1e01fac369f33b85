package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/internal/worker/network/nftables"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// The release of feature level 2 put its containers on a bridge of the engine, and had its VXLAN device, its table and
// its resolver on the host. Its containers lack a route in the router, so the repair of routes moves them there. This
// file removes the rest.

func getLevel2Directory(s *site) string { return filepath.Join(s.Directory, "network") }

// findLevel2Name returns the name of that release's table, or "" if it has left nothing.
func findLevel2Name(s *site) (string, error) {
	text, err := os.ReadFile(filepath.Join(getLevel2Directory(s), "subnet"))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	subnet, err := netip.ParsePrefix(string(text))
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("quorate%x", subnet.Addr().AsSlice()[:3]), nil
}

// adoptLevel2Requests keeps following the names that tasks have resolved on large networks.
func adoptLevel2Requests(s *site) {
	for _, name := range resolver.Directory(getLevel2Directory(s)).ListRequests() {
		// Otherwise the task's next query repeats the request.
		_, _ = s.getResolver().AddRequest(name)
	}
}

// removeLevel2Tunnel frees the network identifier that level2Transport needs.
func removeLevel2Tunnel(s *site) error {
	name, err := findLevel2Name(s)
	if name == "" {
		return err
	}
	return deleteLink(hostLinks, name+"v")
}

func removeLevel2Rules(ctx context.Context, s *site) error {
	name, err := findLevel2Name(s)
	if name == "" {
		return err
	}
	for _, chain := range []string{"DOCKER-USER", "INPUT"} {
		// This fails if the rule is gone already.
		_, _ = runIPTables(ctx, append([]string{"--delete", chain}, getForwardRule(name)...)...)
	}
	if err := nftables.DeleteTable(ctx, name); err != nil {
		return err
	}
	// That release's resolver exits when its files are gone.
	return os.RemoveAll(getLevel2Directory(s))
}

// RemoveIfUnusedAtLevel2 is RemoveAll for a worker that has no task, and no tunnel key in the cluster. Such a worker may
// return to the release of feature level 2, which cannot create its network beside the router.
func (r *Router) RemoveIfUnusedAtLevel2(ctx context.Context) error {
	r.pathMutex.Lock()
	defer r.pathMutex.Unlock()
	r.mutex.Lock()
	hasTasks := len(r.tasks) > 0
	r.mutex.Unlock()
	if own := r.path.peers.own; hasTasks || own == nil || own.Tunnel != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	return r.path.removeAll(ctx)
}
