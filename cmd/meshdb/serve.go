package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/BurntSushi/toml"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
	"meshdb/internal/app/service"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/base/memory"
)

type serveFlags struct {
	server.Options
	directory         *string
	configPath        string
	clockOffset       node.Duration
	cacheMiB          uint32
	logLevel          slog.Level
	logsJSON          bool
	exitsOnInputClose bool
}

func newServeCommand() *cobra.Command {
	var options serveFlags
	command := &cobra.Command{
		Use:   "serve --data DIR",
		Short: "Run a node",
		Long: `Run a node until SIGINT or SIGTERM. It syncs continuously with each --peer and with members that
--advertise, and a laptop to which a server refers it.

The file DIR/token holds the password of the SQL account root, which is also the HTTP API's bearer token.
SQL and HTTP need --tls-cert and --tls-key to listen beyond loopback. Sync always uses mutual TLS.`,
		Example: `  meshdb serve --data laptop --peer north.example:7470
  meshdb serve --data north --sync-listen :7470 --advertise north.example:7470
  meshdb serve --config /etc/meshdb/meshdb.toml`,
		Args: acceptArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			return service.Run(command.Context(), func(ctx context.Context, log io.Writer) error { return runServe(ctx, command, &options, log) })
		},
	}
	options.directory, options.Retention = addDataFlag(command), node.DefaultRetention
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.configPath, "config", "", "a TOML `FILE` whose keys are these flags' names; flags override it")
	flags.StringVar(&options.SQLAddress, "sql-listen", "127.0.0.1:3306", "`HOST:PORT` for MySQL clients")
	flags.StringVar(&options.HTTPAddress, "http-listen", "127.0.0.1:8470", "`HOST:PORT` for the API, console and metrics")
	flags.StringVar(&options.SyncAddress, "sync-listen", "127.0.0.1:7470", "`HOST:PORT` for other members")
	flags.StringArrayVar(&options.Node.Peers, "peer", nil, "a member's sync address `HOST:PORT`; repeatable")
	flags.StringVar(&options.Node.AdvertisedAddress, "advertise", "", "the sync address `HOST:PORT` that other members should dial")
	flags.Var(durationFlag{&options.Retention}, "retention", "how long to keep history and deleted rows' values")
	flags.StringVar(&options.CertificateFile, "tls-cert", "", "the PEM certificate `FILE` for SQL and HTTP")
	flags.StringVar(&options.KeyFile, "tls-key", "", "the PEM private key `FILE` for SQL and HTTP")
	flags.Uint32Var(&options.cacheMiB, "cache-mib", 0, "the block cache's size in `MiB` (default 48, or an eighth of the memory with --advertise)")
	flags.TextVar(&options.logLevel, "log-level", slog.LevelInfo, "log from this `LEVEL` up: debug, info, warn or error")
	flags.BoolVar(&options.logsJSON, "json", false, "log JSON instead of key=value text")
	flags.BoolVar(&options.API.EnableProfiling, "pprof", false, "serve /debug/pprof/ to administrators")
	flags.Var(durationFlag{&options.clockOffset}, "clock-offset", "shift the node's wall clock, for tests")
	flags.BoolVar(&options.exitsOnInputClose, "exit-on-stdin-close", false, "shut down when standard input ends, to follow a parent process")
	return command
}

func runServe(ctx context.Context, command *cobra.Command, options *serveFlags, log io.Writer) error {
	if options.configPath != "" {
		if err := applyConfigFile(command.Flags(), options.configPath); err != nil {
			return fmt.Errorf("--config %s: %w", options.configPath, err)
		}
	}
	if *options.directory == "" {
		return addUsageHint(command, errMissingDirectory)
	}
	options.Node.Directory, options.Node.Credentials = *options.directory, getCredentials(ctx, command.Flags())
	options.Node.ClockOffset = time.Duration(options.clockOffset)
	options.Node.CacheBytes = int64(options.cacheMiB) << 20
	if options.Node.AdvertisedAddress != "" {
		if options.cacheMiB == 0 {
			var err error
			if options.Node.CacheBytes, err = memory.GetServerCacheBytes(); err != nil {
				return err
			}
		}
		memory.ConfigureServer(options.Node.CacheBytes)
		concurrent.DoubleProcessors()
	}
	options.Node.Logger = newLogger(log, options.logLevel, options.logsJSON)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if options.exitsOnInputClose {
		go func() {
			_, _ = io.Copy(io.Discard, command.InOrStdin())
			cancel()
		}()
	}
	return server.Serve(ctx, options.Options)
}

func newLogger(log io.Writer, level slog.Level, isJSON bool) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if isJSON {
		return slog.New(slog.NewJSONHandler(log, options))
	}
	return slog.New(slog.NewTextHandler(log, options))
}

// applyConfigFile sets each flag that the file has a key for and the command line does not give.
func applyConfigFile(flags *pflag.FlagSet, path string) error {
	var settings map[string]any
	if _, err := toml.DecodeFile(path, &settings); err != nil {
		return err
	}
	for name, setting := range settings {
		if flags.Lookup(name) == nil {
			return fmt.Errorf("unknown key %q; the keys are the flags in \"meshdb serve --help\"", name)
		}
		if flags.Changed(name) {
			continue
		}
		values, isList := setting.([]any)
		if !isList {
			values = []any{setting}
		}
		for _, value := range values {
			if err := flags.Set(name, fmt.Sprint(value)); err != nil {
				return err
			}
		}
	}
	return nil
}
