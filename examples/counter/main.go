// Command counter is the application of stack.yml. It counts visits in Redis.
//
//	counter web API_URL         serves a page with the API's response
//	counter api REDIS_ADDRESS   increments the count, and responds with it
//	counter check               is the health check of both
package main

import (
	"context"
	"fmt"
	"html"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
)

const requestTimeout = 5 * time.Second

// httpClient opens a connection for each request, because the cluster balances connections.
var httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

func main() {
	var err error
	switch arguments := os.Args[1:]; {
	case len(arguments) == 2 && arguments[0] == "web":
		err = serveHTTP(func() (string, error) {
			text, err := fetchText(arguments[1])
			return "<!doctype html><title>Counter</title><p>" + html.EscapeString(text) + "</p>\n", err
		})
	case len(arguments) == 2 && arguments[0] == "api":
		err = serveHTTP(func() (string, error) {
			count, err := incrementCount(arguments[1])
			return fmt.Sprintf("visit %d, counted by task %s", count, os.Getenv("QUORATE_TASK_ID")), err
		})
	case len(arguments) == 1 && arguments[0] == "check":
		_, err = fetchText("http://127.0.0.1:8000/health")
	default:
		err = fmt.Errorf("the arguments are %q, expected web API_URL, api REDIS_ADDRESS or check", arguments)
	}
	if err != nil {
		log.Fatal(err)
	}
}

// serveHTTP serves until SIGTERM, and then finishes the requests in progress.
func serveHTTP(buildResponse func() (string, error)) error {
	http.HandleFunc("GET /health", func(http.ResponseWriter, *http.Request) {})
	http.HandleFunc("GET /{$}", func(response http.ResponseWriter, _ *http.Request) {
		if body, err := buildResponse(); err != nil {
			http.Error(response, err.Error(), http.StatusBadGateway)
		} else {
			fmt.Fprint(response, body)
		}
	})
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	listener, err := net.Listen("tcp", ":8000")
	if err != nil {
		return err
	}
	return serveConnections(ctx, listener, http.DefaultServeMux)
}

// serveConnections accepts connections until ctx ends, and returns when each has had its response. Server.Shutdown would not do:
// it closes an accepted connection without a response if the request arrives after the call.
func serveConnections(ctx context.Context, listener net.Listener, handler http.Handler) error {
	var connections sync.WaitGroup
	server := &http.Server{Handler: handler, ReadHeaderTimeout: requestTimeout, ConnState: func(_ net.Conn, state http.ConnState) {
		switch state {
		case http.StateNew:
			connections.Add(1)
		case http.StateClosed:
			connections.Done()
		default:
		}
	}}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	if err := server.Serve(listener); ctx.Err() == nil {
		return err
	}
	// This closes the idle connections, and each other one after its response.
	server.SetKeepAlivesEnabled(false)
	connections.Wait()
	return nil
}

func fetchText(url string) (string, error) {
	response, err := httpClient.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s responded with %s: %s", url, response.Status, body)
	}
	return string(body), err
}

func incrementCount(address string) (count int, _ error) {
	setting, err := os.ReadFile("/run/secrets/redis_auth")
	if err != nil {
		return 0, err
	}
	connection, err := net.DialTimeout("tcp", address, requestTimeout)
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	if err = connection.SetDeadline(time.Now().Add(requestTimeout)); err == nil {
		_, err = fmt.Fprintf(connection, "AUTH %s\r\nINCR visits\r\n", strings.TrimPrefix(strings.TrimSpace(string(setting)), "requirepass "))
	}
	if err == nil {
		_, err = fmt.Fscanf(connection, "+OK\n:%d\n", &count)
	}
	return count, err
}
