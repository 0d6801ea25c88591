package cli

import (
	"os"

	"github.com/spf13/cobra"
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
