package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/quorate/quorate/internal/buildinfo"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/flagvalue"
	"github.com/quorate/quorate/internal/frontend/cli/output"
	"github.com/quorate/quorate/internal/secret/memlock"
)

// daemonOptions are the logging and monitoring flags of a manager or worker.
type daemonOptions struct {
	logLevel       slog.Level
	metricsAddress string
	enablePprof    bool
}

func addDaemonFlags(command *cobra.Command) *daemonOptions {
	options := &daemonOptions{}
	flags := command.Flags()
	flagvalue.NewChoice(map[string]slog.Level{"debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}).
		Bind(flags, "log-level", "least severity to log (default info)", func(level slog.Level) { options.logLevel = level })
	flags.StringVar(&options.metricsAddress, "metrics-address", "", "`host:port` on which to serve /metrics, /healthz and /readyz, without authentication")
	// Profiles show where time and memory go. They are off because anyone who reaches the address could load
	// the process with them: turn them on while investigating, on loopback (journal/command-line.md).
	flags.BoolVar(&options.enablePprof, "pprof", false, "also serve /debug/pprof on the metrics address")
	return options
}

// daemon holds the logger and the monitoring endpoint of a manager or worker.
type daemon struct {
	logger   *slog.Logger
	registry *prometheus.Registry
	options  *daemonOptions
	// listener is nil without --metrics-address.
	listener net.Listener
}

// openDaemon binds the metrics address, so that a conflict is reported before anything starts. The caller closes it.
func openDaemon(a *app.App, options *daemonOptions) (*daemon, error) {
	if options.enablePprof && options.metricsAddress == "" {
		return nil, app.NewUsageError("--pprof needs --metrics-address")
	}
	d := &daemon{logger: a.NewDaemonLogger(options.logLevel), registry: prometheus.NewRegistry(), options: options}
	if memlock.CanSwap() {
		if err := memlock.LockProcess(); err != nil {
			d.logger.Warn("cannot lock memory, so keys and secrets can reach swap", "error", err)
		}
	}
	d.registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "quorate_build_info", Help: "Always 1. The label holds the release.", ConstLabels: prometheus.Labels{"version": buildinfo.GetVersion()},
		}, func() float64 { return 1 }),
	)
	if options.metricsAddress != "" {
		var err error
		if d.listener, err = net.Listen("tcp", options.metricsAddress); err != nil {
			return nil, fmt.Errorf("--metrics-address: %w", err)
		}
	}
	return d, nil
}

func (d *daemon) close() {
	if d.listener != nil {
		_ = d.listener.Close()
	}
}

// component is a manager or a worker's agent.
type component interface {
	Run(ctx context.Context) error
	CheckReady() error
}

// run runs target until ctx ends, and serves its monitoring endpoint meanwhile.
func (d *daemon) run(ctx context.Context, target component) error {
	if d.listener != nil {
		server := &http.Server{
			Handler:           d.newHandler(target),
			ReadHeaderTimeout: monitoringTimeout,
			IdleTimeout:       monitoringTimeout,
			ErrorLog:          slog.NewLogLogger(d.logger.Handler(), slog.LevelWarn),
		}
		defer server.Close()
		d.logger.Info("serving metrics", "address", d.listener.Addr().String())
		go func() {
			if err := server.Serve(d.listener); !errors.Is(err, http.ErrServerClosed) {
				d.logger.Error("the metrics server failed", "error", err)
			}
		}()
	}
	err := target.Run(ctx)
	if ctx.Err() != nil && (err == nil || errors.Is(err, context.Canceled)) {
		d.logger.Info("stopped")
		return nil
	}
	return err
}

func (d *daemon) newHandler(target component) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(d.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := target.CheckReady(); err != nil {
			http.Error(writer, output.Sanitize(err.Error()), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(writer, "ok")
	})
	if d.options.enablePprof {
		mux.HandleFunc("GET /debug/pprof/", pprof.Index)
		mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return mux
}
