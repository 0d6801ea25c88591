package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The files that init writes beside the key.
const (
	initConfigFile = "config.toml"
	initEntryFile  = "entry.toml"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DIRECTORY",
		Short: "Create the key and the configuration of one node",
		Long: "Create one node's files in DIRECTORY: node.key, unless it exists, a commented " + initConfigFile + ", and " + initEntryFile + ".\n" +
			"Only " + initEntryFile + " goes to other operators. For a validator's further nodes, copy its node.key into their directories first.",
		Example: "  cairn init /etc/cairn --name alpha --host alpha.example.net --data-directory /var/lib/cairn",
		Args:    cobra.ExactArgs(1),
	}
	configuration, flags := config.DefaultNode(), command.Flags()
	name := flags.String("name", "", "name of the validator or archive")
	host := flags.String("host", "127.0.0.1", "host name or IP address at which others reach the node")
	port := flags.Int("port", config.DefaultPeerPort, "peer port; the client API and the admin listener use the next two")
	partitions := flags.UintSlice("partitions", nil, "`list` of the partitions that the node hosts (default all)")
	hideDefaults(flags, "partitions")
	flags.BoolVar(&configuration.Archive, "archive", false, "configure an archive instead of a validator")
	flags.StringVar(&configuration.DataDirectory, "data-directory", configuration.DataDirectory, "where the node stores its data, relative to DIRECTORY")
	flags.Var(&configuration.MemoryLimit, "memory-limit", "memory limit of the node")
	requireFlags(command, "name")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		for _, partition := range *partitions {
			if partition >= protocol.MaxPartitions {
				return fmt.Errorf("--partitions includes %d, expected values below %d", partition, protocol.MaxPartitions)
			}
			configuration.Partitions = append(configuration.Partitions, protocol.PartitionID(partition))
		}
		// A public address may belong to a NAT gateway, so the node listens on every interface.
		listenHost := ""
		if *host == "localhost" || net.ParseIP(*host).IsLoopback() {
			listenHost = *host
		}
		peerPort, apiPort := strconv.Itoa(*port), strconv.Itoa(*port+1)
		configuration.Peer.Listen, configuration.API.Listen = net.JoinHostPort(listenHost, peerPort), net.JoinHostPort(listenHost, apiPort)
		configuration.Admin.Listen = config.FormatLoopbackAddress(*port + 2)
		entry := netdir.Node{
			Name: *name, Archive: configuration.Archive, Partitions: configuration.Partitions,
			PeerAddress: net.JoinHostPort(*host, peerPort), APIAddress: net.JoinHostPort(*host, apiPort),
		}
		if err := writeNodeFiles(arguments[0], &configuration, &entry); err != nil {
			return err
		}
		configPath, entryPath := filepath.Join(arguments[0], initConfigFile), filepath.Join(arguments[0], initEntryFile)
		return printResult(command, map[string]any{"public_key": entry.Key, "config": configPath, "entry": entryPath}, func(output io.Writer) {
			fmt.Fprintf(output, "public key\t%s\nconfiguration\t%s\npublic entry\t%s\n", entry.Key, configPath, entryPath)
		})
	}
	return command
}

// writeNodeFiles sets entry.Key.
func writeNodeFiles(directory string, configuration *config.Node, entry *netdir.Node) error {
	if err := configuration.Validate(); err != nil {
		return err
	}
	configPath, keyPath := filepath.Join(directory, initConfigFile), filepath.Join(directory, configuration.KeyFile)
	if _, err := os.Stat(configPath); err == nil {
		return fmt.Errorf("%s already exists: edit it, or delete it first", configPath)
	}
	if err := netdir.WriteKeyFile(keyPath, netdir.GenerateKey()); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	key, err := netdir.ReadKeyFile(keyPath)
	if err != nil {
		return err
	}
	entry.Key = key.NewSigner().PublicKey()
	if err := netdir.WriteNodes(filepath.Join(directory, initEntryFile), []netdir.Node{*entry}); err != nil {
		return err
	}
	return configuration.Save(configPath)
}
