// Package localhttp serves HTTP that acts with an operator's key, to programs on the operator's machine only.
//
// Listening on loopback keeps other machines out. A token keeps other local users out. The Host check keeps out a web
// page whose DNS name has been rebound to loopback, and the Origin check one that sends requests across origins.
package localhttp

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/quorate/quorate/internal/wire/apijson"
)

// Listen listens on address, a host:port whose host is localhost or a loopback IP address. Port 0 selects a free port.
func Listen(address string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !isLoopbackHost(host) {
		return nil, fmt.Errorf("address %q is not on loopback: use 127.0.0.1, [::1] or localhost, and a tunnel for remote access", address)
	}
	if strings.EqualFold(host, "localhost") {
		host = "127.0.0.1"
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}

func isLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback()
}

// Serve serves handler behind RequireLocalOrigin until ctx ends, lets running requests finish, and closes listener.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:        RequireLocalOrigin(handler),
		ReadTimeout:    readTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); err != nil {
		logger.Warn("closing connections with running requests", "error", err)
	}
	return nil
}

// RequireLocalOrigin refuses a request whose Host does not name loopback, or that a browser sends for a page of
// another origin. The port in Host is not compared, so that a tunnel may use another. It also forbids browsers to
// cache, sniff, frame or embed the response.
func RequireLocalOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Cache-Control", "no-store")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Referrer-Policy", "same-origin")
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("X-Frame-Options", "DENY")
		if !isLoopbackHost((&url.URL{Host: request.Host}).Hostname()) {
			WriteError(writer, http.StatusForbidden, fmt.Errorf("the Host header is %.64q, expected localhost or a loopback address", request.Host))
			return
		}
		for _, origin := range request.Header.Values("Origin") {
			if !strings.EqualFold(origin, "http://"+request.Host) {
				WriteError(writer, http.StatusForbidden, fmt.Errorf("the Origin header is %.64q, expected none or http://%s", origin, request.Host))
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// WriteJSON sends document as the response.
func WriteJSON(writer http.ResponseWriter, status int, document any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = apijson.Write(writer, document, false) // An error means that the peer has gone.
}

// WriteError sends {"error": text} as the response.
func WriteError(writer http.ResponseWriter, status int, err error) {
	WriteJSON(writer, status, map[string]string{"error": err.Error()})
}
