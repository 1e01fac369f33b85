// Command program is the task of driver tests, for images without a shell. It runs its arguments in order, each of the
// form STEP or STEP=VALUE, with $VARIABLES expanded. A step that fails prints its error and exits with status 1.
package main

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/signal"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var stopSignals = make(chan os.Signal, 1)

var steps = map[string]func(value string) error{
	"print":       func(text string) error { return ignoreCount(fmt.Println(text)) },
	"print-raw":   func(text string) error { return ignoreCount(fmt.Print(text)) },
	"print-error": func(text string) error { return ignoreCount(fmt.Fprintln(os.Stderr, text)) },
	"print-ids":   func(string) error { return ignoreCount(fmt.Println(os.Getuid(), os.Getgid(), os.Getpid())) },
	"print-long":  func(length string) error { return ignoreCount(fmt.Println(strings.Repeat("x", parseNumber(length)))) },
	"print-lines": printLines,
	"read":        printFile,
	"stat":        printFileAccess,
	"write":       func(path string) error { return os.WriteFile(path, []byte("written"), 0o644) },
	"allocate": func(mib string) error {
		return ignoreCount(io.Discard.Write(bytes.Repeat([]byte{1}, parseNumber(mib)<<20)))
	},
	"set-user":   func(id string) error { return syscall.Setuid(parseNumber(id)) },
	"serve":      serveHTTP,
	"get":        printURL,
	"sleep":      func(ms string) error { time.Sleep(time.Duration(parseNumber(ms)) * time.Millisecond); return nil },
	"write-once": writeOnce,
	// spin uses one CPU until a stop signal.
	"spin": func(string) error {
		for len(stopSignals) == 0 {
			runtime.Gosched()
		}
		return nil
	},
	// wait returns at SIGTERM or SIGUSR1, which all other steps ignore.
	"wait": func(string) error { return ignoreCount(fmt.Println("signal:", <-stopSignals)) },
	"exit": func(status string) error { os.Exit(parseNumber(status)); return nil },
}

func main() {
	signal.Notify(stopSignals, syscall.SIGTERM, syscall.SIGUSR1)
	for _, argument := range os.Args[1:] {
		name, value, _ := strings.Cut(argument, "=")
		err := fmt.Errorf("unknown step %q", name)
		if step, found := steps[name]; found {
			err = step(os.ExpandEnv(value))
		}
		if err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
	}
}

func ignoreCount[T int | int64](_ T, err error) error { return err }

func parseNumber(text string) int {
	number, err := strconv.Atoi(text)
	if err != nil {
		panic(err)
	}
	return number
}

// printLines prints numbered lines of 100 bytes.
func printLines(count string) error {
	var lines []byte
	for index := range parseNumber(count) {
		lines = fmt.Appendf(lines, "%099d\n", index)
	}
	return ignoreCount(os.Stdout.Write(lines))
}

func printFile(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return ignoreCount(fmt.Printf("%s\n", bytes.TrimSuffix(content, []byte("\n"))))
}

func printFileAccess(path string) error {
	var stat syscall.Stat_t
	if err := syscall.Stat(path, &stat); err != nil {
		return err
	}
	return ignoreCount(fmt.Printf("%d:%d %o\n", stat.Uid, stat.Gid, stat.Mode&0o7777))
}

// serveHTTP responds to every request with $RESPONSE and the task's ID, in the background.
func serveHTTP(port string) error {
	listener, err := net.Listen("tcp", ":"+port)
	if err != nil {
		return err
	}
	go func() {
		panic(http.Serve(listener, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(response, os.ExpandEnv("$RESPONSE $QUORATE_TASK_ID"))
		})))
	}()
	return nil
}

func printURL(url string) error {
	response, err := (&http.Client{Timeout: 5 * time.Second}).Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return ignoreCount(io.Copy(os.Stdout, io.MultiReader(response.Body, strings.NewReader("\n"))))
}

// writeOnce creates a file, and exits with status 0 if it exists, so that the later steps run only the first time.
func writeOnce(path string) error {
	if _, err := os.Stat(path); err == nil {
		os.Exit(0)
	}
	return os.WriteFile(path, nil, 0o644)
}
