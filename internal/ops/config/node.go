package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"github.com/corvane-pay/cairn/internal/protocol"
)

// The ports on which a node listens by default.
const (
	DefaultPeerPort  = 7400
	DefaultAPIPort   = 7401
	DefaultAdminPort = 7402
)

// LaunchDirectory is the directory beside key_file for the records that must outlast a wipe.
const LaunchDirectory = "launched"

// MinMemoryLimit is the lowest memory_limit that a node accepts.
const MinMemoryLimit ByteSize = 64 << 20

// Node is the configuration file of one node. The comment tags become the
// comments of the file that Save writes.
type Node struct {
	KeyFile          string                 `toml:"key_file" comment:"Cairn node configuration. Relative paths start at the directory of this file.\n\nThe private key of this validator or archive. Keep it outside data_directory, with mode 0600."`
	DataDirectory    string                 `toml:"data_directory" comment:"The batch logs and the checkpoint store. If it is empty, the node restores it from its peers."`
	GenesisFile      string                 `toml:"genesis_file" comment:"The genesis file, which defines the network and is the default trust root."`
	AccountsFile     string                 `toml:"accounts_file" comment:"The genesis accounts. Only the first launch of a network and a new archive read this file."`
	NodesFile        string                 `toml:"nodes_file" comment:"The addresses of the network's nodes. Changes take effect without a restart."`
	CredentialsFile  string                 `toml:"credentials_file" comment:"The credentials that the listeners accept, from \"cairn credential\". Changes take effect without a restart."`
	TrustedEpochFile string                 `toml:"trusted_epoch_file" comment:"Optional, for validators only: a recent epoch record to trust instead of the genesis committee."`
	Partitions       []protocol.PartitionID `toml:"partitions" comment:"The partitions that this node hosts. An empty list means all of them."`
	Archive          bool                   `toml:"archive" comment:"An archive re-executes every batch, serves all history and does not vote."`
	MemoryLimit      ByteSize               `toml:"memory_limit" comment:"The memory that the process aims to stay within. Cache sizes derive from it."`
	LogLevel         slog.Level             `toml:"log_level" comment:"DEBUG, INFO, WARN or ERROR. The log goes to standard error."`

	Peer    Peer    `toml:"peer" comment:"Connections from other nodes, with mutual TLS."`
	API     API     `toml:"api" comment:"The client API: gRPC, and JSON over HTTP."`
	Admin   Admin   `toml:"admin" comment:"Health checks, metrics, profiles and operator actions."`
	History History `toml:"history" comment:"When a validator may delete batches that checkpoints cover, and where an archive copies them."`
	Testing Testing `toml:"testing" comment:"For test networks only."`
	Tuning  Tuning  `toml:"tuning" comment:"Intervals and limits for unusual hosts. \"cairn node tuning\" lists the keys and their defaults."`
}

// Peer configures the listener for other nodes.
type Peer struct {
	Listen string `toml:"listen" comment:"Use an address that other machines can reach, such as \"0.0.0.0:7400\"."`
}

// API configures the listener for clients.
type API struct {
	Listen              string         `toml:"listen"`
	Authentication      Authentication `toml:"authentication" comment:"When TLS and a credential are required: \"auto\" unless listen is on loopback, \"required\" always, \"none\" never."`
	TLSCertificateFile  string         `toml:"tls_certificate_file" comment:"Optional: PEM files for browsers and other clients that do not know the node's key. Changes take effect without a restart."`
	TLSKeyFile          string         `toml:"tls_key_file"`
	RequestsPerSecond   int            `toml:"requests_per_second" comment:"Limits per client address. 0 means no limit."`
	OperationsPerSecond int            `toml:"operations_per_second"`
	ExemptClients       []netip.Prefix `toml:"exempt_clients" comment:"Address prefixes without limits, such as \"10.0.0.0/24\". List this validator's other nodes, which forward requests."`
}

// Admin configures the listener for operators.
type Admin struct {
	Listen         string         `toml:"listen"`
	Authentication Authentication `toml:"authentication" comment:"As for the API. Health checks and metrics never need TLS or a credential."`
}

// DefaultArchiveQuorum leaves pruned history with a copy from which a damaged one can be refilled.
const DefaultArchiveQuorum = 2

// minSnapshotInterval is the lowest history.snapshot_interval that a node accepts.
const minSnapshotInterval = Duration(time.Second)

// History configures pruning and the history store.
type History struct {
	ArchiveQuorum       int  `toml:"archive_quorum" comment:"How many of the archives in nodes_file must hold a batch intact before it is deleted."`
	PruneWithoutArchive bool `toml:"prune_without_archive" comment:"Delete batches that no archive has stored. That history is lost for ever."`
	AllowSingleCopy     bool `toml:"allow_single_copy,omitempty" comment:"Delete batches that only one of several archives, or only one history store, holds."`

	StoreURLs        []string `toml:"store_urls" comment:"Archives only: history stores, as \"file:///PATH\" or \"s3://BUCKET/PREFIX?region=NAME\". Each gets a full copy."`
	CacheSize        ByteSize `toml:"cache_size" comment:"The size above which an archive deletes its oldest batches that every store has. With 0 it keeps all of them."`
	SnapshotInterval Duration `toml:"snapshot_interval" comment:"The time between the snapshots in each store. A new archive executes the batches since the latest."`
}

// CountRequiredArchives returns the number of archives, of archiveCount, that must hold a batch before a validator deletes it.
// The first release wrote archive_quorum = 1 into every file, so that value alone does not choose a single copy.
func (h History) CountRequiredArchives(archiveCount int) int {
	if h.AllowSingleCopy {
		return h.ArchiveQuorum
	}
	return max(h.ArchiveQuorum, min(archiveCount, DefaultArchiveQuorum))
}

// CountRequiredStores returns the number of distinct stores that must hold a batch before one of archiveCount archives deletes it.
func (h History) CountRequiredStores(archiveCount int) int {
	if h.AllowSingleCopy {
		return 1
	}
	return min(h.CountRequiredArchives(archiveCount), DefaultArchiveQuorum)
}

// Testing holds the settings of test networks.
type Testing struct {
	FaultInjection bool   `toml:"fault_injection" comment:"Accept injected faults on the admin listener."`
	FaultFile      string `toml:"fault_file" comment:"Where injected faults persist across restarts and wipes."`
	TraceFile      string `toml:"trace_file" comment:"Optional: append received votes and chain state changes to this file, as JSON lines."`
	// InternalOptions sets any field of the node's options, without range checks. Its keys change with the source.
	InternalOptions Tuning `toml:"internal_options,omitempty"`
}

// DefaultNode returns the value of every key that a file omits.
func DefaultNode() Node {
	return Node{
		KeyFile:         "node.key",
		DataDirectory:   "data",
		GenesisFile:     "genesis.json",
		AccountsFile:    "accounts.bin",
		NodesFile:       "nodes.toml",
		CredentialsFile: "credentials.toml",
		MemoryLimit:     4 << 30,
		LogLevel:        slog.LevelInfo,
		Peer:            Peer{Listen: FormatLoopbackAddress(DefaultPeerPort)},
		API:             API{Listen: FormatLoopbackAddress(DefaultAPIPort), Authentication: AuthenticationAuto, RequestsPerSecond: 50_000, OperationsPerSecond: 1_000_000},
		Admin:           Admin{Listen: FormatLoopbackAddress(DefaultAdminPort), Authentication: AuthenticationAuto},
		History:         History{ArchiveQuorum: DefaultArchiveQuorum, StoreURLs: []string{}, SnapshotInterval: Duration(24 * time.Hour)},
		Testing:         Testing{FaultFile: "faults.json", InternalOptions: Tuning{}},
		Tuning:          Tuning{},
	}
}

// LoadNode reads and validates the file at path. Every path in the result is absolute.
func LoadNode(path string) (Node, error) {
	node := DefaultNode()
	if err := ReadTOML(path, &node); err != nil {
		return Node{}, err
	}
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Node{}, err
	}
	node.DataDirectory = resolvePath(directory, node.DataDirectory)
	for _, file := range node.listFiles() {
		*file.path = resolvePath(directory, *file.path)
	}
	if err := node.Validate(); err != nil {
		return Node{}, fmt.Errorf("%s: %w", path, err)
	}
	return node, nil
}

// Save writes the configuration to path, with comments.
func (n *Node) Save(path string) error {
	return WriteTOML(path, n, PublicFileMode)
}

type fileSetting struct {
	key      string
	path     *string
	required bool
}

func (n *Node) listFiles() []fileSetting {
	return []fileSetting{
		{"key_file", &n.KeyFile, true},
		{"genesis_file", &n.GenesisFile, true},
		{"accounts_file", &n.AccountsFile, false},
		{"nodes_file", &n.NodesFile, true},
		{"credentials_file", &n.CredentialsFile, false},
		{"trusted_epoch_file", &n.TrustedEpochFile, false},
		{"api.tls_certificate_file", &n.API.TLSCertificateFile, n.API.TLSKeyFile != ""},
		{"api.tls_key_file", &n.API.TLSKeyFile, n.API.TLSCertificateFile != ""},
		{"testing.fault_file", &n.Testing.FaultFile, n.Testing.FaultInjection},
		{"testing.trace_file", &n.Testing.TraceFile, false},
	}
}

// Validate reports the first setting that is missing or out of range.
func (n *Node) Validate() error {
	switch {
	case n.DataDirectory == "":
		return errors.New("data_directory is empty")
	case n.MemoryLimit < MinMemoryLimit:
		return fmt.Errorf("memory_limit is %s, expected at least %s", n.MemoryLimit, MinMemoryLimit)
	case n.History.ArchiveQuorum < 1:
		return fmt.Errorf("history.archive_quorum is %d, expected at least 1", n.History.ArchiveQuorum)
	case n.History.CacheSize > 0 && len(n.History.StoreURLs) == 0:
		return errors.New("history.cache_size is set, but history.store_urls is empty")
	case n.History.SnapshotInterval < minSnapshotInterval:
		return fmt.Errorf("history.snapshot_interval is %s, expected at least %s", time.Duration(n.History.SnapshotInterval), time.Duration(minSnapshotInterval))
	case len(slices.Compact(slices.Sorted(slices.Values(n.History.StoreURLs)))) != len(n.History.StoreURLs):
		return errors.New("history.store_urls has a duplicate")
	case n.Archive && n.History.PruneWithoutArchive:
		return errors.New("history.prune_without_archive is set, but an archive never prunes")
	case n.Archive && n.TrustedEpochFile != "":
		return errors.New("trusted_epoch_file is set, but an archive verifies and serves every epoch from genesis: remove the setting")
	case n.API.RequestsPerSecond < 0 || n.API.OperationsPerSecond < 0:
		return errors.New("api.requests_per_second and api.operations_per_second must be at least 0")
	case len(slices.Compact(slices.Sorted(slices.Values(n.Partitions)))) != len(n.Partitions):
		return fmt.Errorf("partitions %v has a duplicate", n.Partitions)
	}
	for _, address := range n.History.StoreURLs {
		if parsed, err := url.Parse(address); err == nil && parsed.Scheme == "file" && n.isInDataDirectory(parsed.Path) {
			return fmt.Errorf("history store %s is inside data_directory, where a wipe would delete it", address)
		}
	}
	for _, file := range n.listFiles() {
		if *file.path == "" && file.required {
			return fmt.Errorf("%s is empty", file.key)
		}
		if n.isInDataDirectory(*file.path) {
			return fmt.Errorf("%s %s is inside data_directory, where a wipe would delete it", file.key, *file.path)
		}
	}
	return errors.Join(
		ValidateAddress("peer.listen", n.Peer.Listen),
		ValidateAddress("api.listen", n.API.Listen),
		ValidateAddress("admin.listen", n.Admin.Listen),
		n.API.Authentication.validate("api.authentication"),
		n.Admin.Authentication.validate("admin.authentication"),
	)
}

// ListMarkerRecordDirectories returns where an archive records the identities of its
// history stores, in order of preference. The first outlasts a wipe, but can be read-only.
func (n *Node) ListMarkerRecordDirectories() []string {
	return []string{filepath.Join(filepath.Dir(n.KeyFile), LaunchDirectory), n.DataDirectory}
}

func (n *Node) isInDataDirectory(path string) bool {
	relative, err := filepath.Rel(n.DataDirectory, path)
	return err == nil && filepath.IsLocal(relative)
}

// ValidateAddress checks that the value of key has the form host:port.
func ValidateAddress(key, address string) error {
	_, port, err := net.SplitHostPort(address)
	if err == nil {
		_, err = strconv.ParseUint(port, 10, 16)
	}
	if err != nil {
		return fmt.Errorf("%s is %q, expected host:port", key, address)
	}
	return nil
}

// FormatLoopbackAddress returns the host:port address of port on the loopback interface.
func FormatLoopbackAddress(port int) string {
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

func resolvePath(directory, path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(directory, path)
}
