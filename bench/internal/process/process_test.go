package process

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestDivideCores(t *testing.T) {
	var all Cores
	for core := range 20 {
		all = append(all, 2*core)
	}
	if layout := divideCores(all); !slices.Equal(layout.Servers[1], Cores{8, 10, 12, 14}) || !slices.Equal(layout.Others, Cores{32, 34, 36, 38}) {
		t.Errorf("20 cores: %+v", layout)
	}
	if layout := divideCores(all[:19]); len(layout.Servers[3]) != 19 || len(layout.Others) != 19 {
		t.Errorf("19 cores: %+v", layout)
	}
}

func TestGroupPinsServersAndEndsWhenOneExits(t *testing.T) {
	layout, layoutError := GetLayout()
	group, ctx, groupError := NewGroup(t.Context(), t.TempDir())
	if err := errors.Join(layoutError, groupError); err != nil {
		t.Fatal(err)
	}
	defer group.Close()
	id, err := group.StartServer("first", layout.All[:1], nil, "sleep", "600")
	if err != nil {
		t.Fatal(err)
	}
	var set unix.CPUSet
	if err := unix.SchedGetaffinity(id, &set); err != nil || set.Count() != 1 || !set.IsSet(layout.All[0]) {
		t.Errorf("the server has %d cores, error %v", set.Count(), err)
	}
	if _, err := group.StartServer("second", layout.All, nil, "sh", "-c", "echo disk full >&2"); err != nil {
		t.Fatal(err)
	}
	<-ctx.Done()
	if cause := context.Cause(ctx).Error(); !strings.Contains(cause, "second exited") || !strings.Contains(cause, "disk full") {
		t.Errorf("cause %q lacks the server or its log", cause)
	}
	group.Close()
	if _, err := os.Stat(group.Directory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory remains: %v", err)
	}
}
