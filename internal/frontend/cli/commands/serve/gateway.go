package serve

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/frontend/gateway"
	"github.com/quorate/quorate/internal/frontend/localhttp"
)

const defaultGatewayAddress = "127.0.0.1:7480"

// localServerOptions are the flags of a command that serves HTTP with the operator's key.
type localServerOptions struct {
	address   string
	tokenPath string
	noToken   bool
}

func addLocalServerFlags(command *cobra.Command, defaultAddress string) *localServerOptions {
	options, flags := &localServerOptions{}, command.Flags()
	flags.StringVar(&options.address, "listen", defaultAddress, "loopback `host:port` to serve on; port 0 selects a free port")
	flags.StringVar(&options.tokenPath, "token-file", "", "`file` that holds the token, created if absent (default: print a new token)")
	// Without a token a caller needs no setup, but every local user can act with the operator's key. Turn it on only
	// in a network namespace that holds nothing but the caller (journal/gateway.md).
	flags.BoolVar(&options.noToken, "no-token", false, "let every local process act with the operator's key")
	command.MarkFlagsMutuallyExclusive("token-file", "no-token")
	return options
}

// protectHandler puts handler behind the token that the flags select. It returns the token if it is new and must be shown.
func (o *localServerOptions) protectHandler(handler http.Handler) (http.Handler, string, error) {
	switch {
	case o.noToken:
		return handler, "", nil
	case o.tokenPath != "":
		token, err := localhttp.LoadOrCreateToken(o.tokenPath)
		if err != nil {
			return nil, "", fmt.Errorf("--token-file: %w", err)
		}
		return localhttp.RequireToken(token, handler), "", nil
	default:
		token := localhttp.GenerateToken()
		return localhttp.RequireToken(token, handler), token, nil
	}
}

// announceServer prints document or lines, and returns the server's logger. Neither blocks on a stalled output. It must follow
// App.RestrictOutputFile, which needs the original stream.
func announceServer(a *app.App, document output.Object, lines ...string) (*slog.Logger, error) {
	logger := a.NewDaemonLogger(slog.LevelInfo)
	return logger, a.PrintLines(document, lines...)
}

// NewGatewayCommand returns `quorate gateway`.
func NewGatewayCommand(a *app.App) *cobra.Command {
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve verified reads and commands as HTTP and JSON on loopback",
		Long: "Serve verified reads and commands as HTTP and JSON on loopback, for autoscalers and Prometheus.\n" +
			"Every caller acts with the rights of this operator. GET /v1/openapi.json describes the routes.",
		Args: cobra.NoArgs,
	}
	options := addLocalServerFlags(command, defaultGatewayAddress)
	readOnly := command.Flags().Bool("read-only", false, "serve no route that sends a command")
	command.RunE = a.WithConnection(func(ctx context.Context, conn *app.Connection, _ []string) error {
		listener, err := localhttp.Listen(options.address)
		if err != nil {
			return fmt.Errorf("--listen: %w", err)
		}
		defer listener.Close()
		handler, newToken, err := options.protectHandler(gateway.New(gateway.Config{
			Client: conn.Client, Timeout: a.Timeout, ReadOnly: *readOnly, Version: buildinfo.GetVersion(),
		}))
		if err != nil {
			return err
		}
		url := "http://" + listener.Addr().String()
		document, lines := output.Object{"url": url}, []string{"Gateway listening on " + url}
		if newToken != "" {
			if err := a.RestrictOutputFile(); err != nil {
				return err
			}
			document["token"], lines = newToken, append(lines, "Token: "+newToken)
		}
		logger, err := announceServer(a, document, lines...)
		if err != nil {
			return err
		}
		return localhttp.Serve(ctx, listener, handler, logger)
	}, client.WithSessionLifetime(client.DefaultSessionLifetime))
	return command
}
