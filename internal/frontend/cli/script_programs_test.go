package cli

import (
	"context"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/internal/async/wait"
)

// The programs that scripts run as tasks, as health checks and as users of a service.

const serverWarmUp = 300 * time.Millisecond

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// getAddressPath returns the file in which a task announces its address. File names sort by task ID.
func getAddressPath() string {
	return filepath.Join(os.Getenv("ADDRESS_DIR"), fmt.Sprintf("%020s", os.Getenv("QUORATE_TASK_ID")))
}

// runTestServer serves "$VERSION SECRET" on $PORT or on a free port. It responds with 503 during its warm-up, and always if
// its version is "broken".
func runTestServer() {
	secret := mustSucceed(os.ReadFile(filepath.Join(os.Getenv("QUORATE_SECRETS_DIR"), "password")))
	listener := mustSucceed(net.Listen("tcp", "127.0.0.1:"+os.Getenv("PORT")))
	if os.Getenv("ADDRESS_DIR") != "" {
		mustSucceed(0, renameio.WriteFile(getAddressPath(), []byte(listener.Addr().String()), 0o600))
	}
	version, startedAt := os.Getenv("VERSION"), time.Now()
	fmt.Printf("serving version %s \x1b[31mred\n", version)
	log.Fatal(http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if version == "broken" || time.Since(startedAt) < serverWarmUp {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
		fmt.Fprintf(writer, "%s %s", version, secret)
	})))
}

func fetch(url string) (string, error) {
	response, err := http.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("status %d: %s", response.StatusCode, body)
	}
	return string(body), err
}

func fetchFromTask(addressPath string) (string, error) {
	address, err := os.ReadFile(addressPath)
	if err != nil {
		return "", err
	}
	return fetch("http://" + string(address))
}

func runHTTPGet() { fmt.Print(mustSucceed(fetch(os.Args[1]))) }

func runTestProbe() { mustSucceed(fetchFromTask(getAddressPath())) }

// runTestWatch requests the tasks that are announced in a directory until SIGTERM. It prints each change of the
// response, and exits with code 1 at a moment when no task responds.
func runTestWatch() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	for previous := ""; wait.Sleep(ctx, 10*time.Millisecond) == nil; {
		if response := mustSucceed(fetchFromOldestHealthyTask(os.Args[1])); response != previous {
			fmt.Println(response)
			previous = response
		}
	}
}

// fetchFromOldestHealthyTask tries tasks from the oldest to the newest, and lists them again after each failure, so
// that it cannot miss a successor that became healthy before its predecessor stopped.
func fetchFromOldestHealthyTask(directory string) (string, error) {
	for tried := ""; ; {
		next := ""
		for _, path := range mustSucceed(filepath.Glob(filepath.Join(directory, "0*"))) {
			if path > tried {
				next = path
				break
			}
		}
		if next == "" {
			return "", fmt.Errorf("no task in %s is healthy", directory)
		}
		if response, err := fetchFromTask(next); err == nil {
			return response, nil
		}
		tried = next
	}
}
