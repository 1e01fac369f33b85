package sample

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"testing/synctest"
)

var helpers = []func(){waitBriefly}

func newCommand() *exec.Cmd { return exec.Command("true") }

//test:deterministic
func newCompilerCommand() *exec.Cmd { return newCommand() }

//test:norace
//test:alone
func runFlood() { waitBriefly() }

func TestPlain(*testing.T)        {}
func TestTimer(*testing.T)        { helpers[0]() }
func TestProcess(*testing.T)      { newCommand() }
func TestCompiler(*testing.T)     { newCompilerCommand() }
func TestFlood(*testing.T)        { runFlood() }
func TestVirtual(t *testing.T)    { synctest.Test(t, func(*testing.T) { waitBriefly() }) }
func TestBothClocks(t *testing.T) { TestVirtual(t); TestProcess(t) }

//test:smalllimits
func TestBothLimits(*testing.T) {}

//test:alsonorace
func TestBothBuilds(*testing.T) { waitBriefly() }

func Example() {
	fmt.Println("text")
	// Output: text
}

func Example_withoutOutput() {}

func TestOutcomeSkip(t *testing.T) {
	t.Run("inner", func(t *testing.T) { t.Skip("needs a flag") })
}

func TestOutcomeExpectedFailure(t *testing.T) { t.Skip("expected failure, LOSS-1: two\nlines") }

func TestOutcomeFailure(t *testing.T) {
	t.Run("good", func(t *testing.T) { t.Log("log of a passed test") })
	t.Run("bad", func(t *testing.T) { t.Error("log of a failed test") })
}

func TestOutcomePanic(*testing.T) {
	go panic("cause of the panic")
	select {}
}

// TestOutcomeFileSystem prints the type and the source of the file system of its temporary directories.
func TestOutcomeFileSystem(t *testing.T) {
	for _, directory := range []string{t.TempDir(), os.TempDir()} {
		output, err := exec.Command("findmnt", "--noheadings", "--raw", "--output=FSTYPE,SOURCE", "--target", directory).Output()
		t.Logf("file systems: %q, error: %v", output, err)
	}
	if err := os.Mkdir(filepath.Join(os.TempDir(), "created-by-each-job"), 0o700); err != nil {
		t.Error(err)
	}
}
