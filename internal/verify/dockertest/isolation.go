// Package dockertest gives tests and benchmarks private Docker Engines, a registry, and images built from local files.
//
// A test binary that uses it calls RunIsolated from TestMain. It then has namespaces of its own, in which neither another
// registry nor the machine's own engine can be reached, and whose processes, mounts and packet filter rules end with it.
package dockertest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/quorate/quorate/internal/verify/prerequisite"
)

const isolationVariable = "QUORATE_TEST_ISOLATED"

// isolationCommand runs its further arguments. The shell stays as PID 1, where it reaps the engine's orphans.
// Its resolv.conf keeps forwarded DNS queries on loopback.
var isolationCommand = []string{
	"unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child",
	"bash", "-c", `mount -t tmpfs tmpfs /run && mount -t tmpfs tmpfs /dev/shm && ` +
		`echo nameserver 127.0.0.1 >/run/resolv.conf && { ! [ -e /etc/resolv.conf ] || mount --bind /run/resolv.conf /etc/resolv.conf; } && ` +
		`mount --make-rshared / && ip link set lo up && "$@"; exit $?`, "bash",
}

// IsIsolated reports whether this process runs in the namespaces of RunIsolated.
func IsIsolated() bool { return os.Getenv(isolationVariable) != "" }

// CheckRequirements returns why this process cannot run a private engine, if it cannot.
func CheckRequirements() error {
	if os.Geteuid() != 0 {
		return errors.New("a private Docker Engine needs root")
	}
	for _, program := range []string{"dockerd", "containerd", "unshare", "nsenter", "ip", "iptables", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			return err
		}
	}
	if output, err := exec.Command(isolationCommand[0], slices.Concat(isolationCommand[1:], []string{"true"})...).CombinedOutput(); err != nil {
		return fmt.Errorf("create namespaces: %w: %s", err, output)
	}
	return nil
}

// RunIsolated executes this program again in new network, mount and PID namespaces, calls run there, and returns its exit
// code. If CheckRequirements fails, it calls run here.
func RunIsolated(run func() int) int {
	if IsIsolated() || CheckRequirements() != nil {
		return run()
	}
	executable, err := os.Executable()
	command := exec.Command(isolationCommand[0], slices.Concat(isolationCommand[1:], []string{executable}, os.Args[1:])...)
	// The user's own engine address, credentials and development clusters stay out of reach too.
	command.Env = append(os.Environ(), isolationVariable+"=1", "DOCKER_HOST=", "DOCKER_CONFIG=/run/docker-config", "XDG_STATE_HOME=/run/state")
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	// Pdeathsig follows the thread that starts the child.
	runtime.LockOSThread()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err == nil {
		err = command.Run()
	}
	if command.ProcessState == nil {
		fmt.Fprintln(os.Stderr, "cannot enter new namespaces:", err)
		return 1
	}
	return command.ProcessState.ExitCode()
}

// RequireIsolation skips the test, with the reason, if it cannot run a private engine. If $CI is set, it fails instead.
func RequireIsolation(t testing.TB) {
	t.Helper()
	if IsIsolated() {
		return
	}
	if err := CheckRequirements(); err != nil {
		prerequisite.SkipMissing(t, "a private Docker Engine: %v", err)
	}
	t.Fatal("TestMain must call dockertest.RunIsolated")
}
