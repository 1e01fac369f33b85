package sample

import (
	"fmt"
	"os/exec"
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
