package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/node"
	"github.com/corvane-pay/cairn/internal/ops/config"
)

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node",
		Short: "Run one node of a validator or an archive",
		Long: "Run one node of a validator or an archive until SIGTERM or SIGINT.\n" +
			"The node restores whatever its data directory lacks from its peers.",
		Args: cobra.NoArgs,
	}
	path := command.Flags().String("config", "", "configuration `file`")
	exitOnStdinClose := command.Flags().Bool("exit-on-stdin-close", false,
		"also stop at the end of standard input, so that the node exits with its parent")
	requireFlags(command, "config")
	command.RunE = func(command *cobra.Command, _ []string) error {
		configuration, err := config.LoadNode(*path)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		if *exitOnStdinClose {
			// A read of standard input cannot be interrupted, so this goroutine ends with the process.
			go func() {
				_, _ = io.Copy(io.Discard, command.InOrStdin())
				cancel()
			}()
		}
		protectErrorOutput(command)
		handler := slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: configuration.LogLevel})
		logger := slog.New(handler)
		defer handleHangups(func() { logger.Info(hangupMessage) })()
		return node.Run(ctx, configuration, logger)
	}
	command.AddCommand(newNodeTuningCommand())
	return command
}

const hangupMessage = "SIGHUP has no effect: changed credentials, certificates and a node's nodes_file are reread by themselves, and other changes need a restart"

// handleHangups calls report for each SIGHUP, which would otherwise end the process, until stop is called.
func handleHangups(report func()) (stop func()) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGHUP)
	var task sync.WaitGroup
	task.Go(func() {
		for range signals {
			report()
		}
	})
	return func() {
		signal.Stop(signals)
		close(signals)
		task.Wait()
	}
}

func newNodeTuningCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "tuning",
		Short: "Print every key of the [tuning] section with its default",
		Long: "Print every key of the [tuning] section with its default.\n" +
			"Cache sizes are those of a node with one partition and the default memory_limit.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			tuning, err := node.ResolveTuning(config.DefaultNode(), 1)
			if err != nil {
				return err
			}
			lines := []string{"[tuning]"}
			for _, key := range tuning.ListKeys() {
				lines = append(lines, key.String())
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), strings.Join(lines, "\n"))
			return err
		},
	}
}
