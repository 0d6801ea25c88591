// Command cairn runs a Cairn node and the tools that operate a network.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/corvane-pay/cairn/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels ctx. A second one terminates the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
