package cli

import (
	"fmt"
	"math"
	"os"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// networkVariable is the environment variable that supplies the default of --network.
const networkVariable = "CAIRN_NETWORK"

// addNetworkFlag adds the --network flag and returns the location of its value.
// The flag is required unless CAIRN_NETWORK is set.
func addNetworkFlag(command *cobra.Command) *string {
	path := command.Flags().String("network", os.Getenv(networkVariable),
		"`directory` with the genesis file, node addresses and keyring (or set "+networkVariable+")")
	cobra.CheckErr(command.MarkFlagDirname("network"))
	if *path == "" {
		requireFlags(command, "network")
	}
	return path
}

// requireFlags marks flags that command already has as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

// decimalValue is a flag value. pflag's own integers would read "0100" as octal.
type decimalValue uint64

func addDecimalFlag(command *cobra.Command, name, usage string) *decimalValue {
	value := new(decimalValue)
	command.Flags().Var(value, name, usage)
	return value
}

func (d *decimalValue) String() string { return strconv.FormatUint(uint64(*d), 10) }

func (*decimalValue) Type() string { return "uint" }

func (d *decimalValue) Set(text string) error {
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return fmt.Errorf("%q is not a whole number from 0 to %d", text, uint64(math.MaxUint64))
	}
	*d = decimalValue(value)
	return nil
}

func parseChainID(text string) (protocol.ChainID, error) {
	var id decimalValue
	if err := id.Set(text); err != nil {
		return 0, fmt.Errorf("chain ID: %w", err)
	}
	return protocol.ChainID(id), nil
}

func parseWait(name string) (client.Wait, error) {
	switch name {
	case "sent":
		return client.WaitSent, nil
	case "credited":
		return client.WaitCredited, nil
	default:
		return 0, fmt.Errorf("--wait is %q, expected sent or credited", name)
	}
}

// hideDefaults keeps the help from printing the zero values of the named flags, whose absence means something else.
func hideDefaults(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flags.Lookup(name).DefValue = ""
	}
}
