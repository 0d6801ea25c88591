// Command docgen prints the command reference for "make generate". It may import cli.
package main

import (
	"fmt"

	"github.com/corvane-pay/cairn/internal/cli"
)

func main() { fmt.Print(cli.FormatReference()) }
