package node

import (
	"fmt"
	"net"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/clientlib/nodepool"
	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/node/api"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica"
	"github.com/corvane-pay/cairn/internal/version"
)

func (n *node) startAPI() error {
	settings := &n.config.API
	n.historyIndexes = n.openHistoryIndexes()
	serverConfig := api.Config{
		Genesis: n.genesis, Verifier: n.verifier, Signer: n.signer, Self: netclient.ConvertNode(n.findOwnEntry()), ListNodes: n.listPoolNodes,
		Replicas: map[protocol.PartitionID]*replica.Replica{}, StorageFailure: n.warnings.getWarning(warningStorage), HistoryIndexes: n.historyIndexes,
		Version: version.Get(), DescribeHost: n.describeHost, ListTimingRecords: n.listTimingRecords, Logger: n.logger,
		StoreReservations: n.storeReservations, IsDraining: n.reservations.IsDraining,
		ForwardCredentials: n.credentials, DescribeRecoveryLog: n.describeRecoveryLog,
		Limits: api.Limits{
			MemoryBytes: int64(n.config.MemoryLimit), OpenFiles: GetOpenFileLimit(), Cores: maxCores, MeasureCPUTime: cputime.MeasureProcess,
			RequestsPerSecond: settings.RequestsPerSecond, OperationsPerSecond: settings.OperationsPerSecond,
			Exempt: settings.ExemptClients, RelayBacklog: n.tuning.Replica.MaxChannelBacklog,
		},
	}
	for index, hosted := range n.listPartitions() {
		serverConfig.Replicas[n.partitionIDs[index]] = hosted.replica
	}
	if n.servesAPIWithTLS() {
		serverConfig.TLS = n.guard.NewTLSConfig("h2", "http/1.1")
	}
	// Clients that have not reloaded the nodes file still use the initial address.
	serverConfig.Authenticate = access.SelectOpenAuthenticator(settings.Authentication, func() []string {
		return []string{apitls.ExtractHost(serverConfig.Self.Address), apitls.ExtractHost(n.findOwnEntry().APIAddress)}
	})
	if settings.Authentication.IsRequired(settings.Listen) {
		serverConfig.Authenticate = n.guard.AuthenticateClientOrNode
	}
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return fmt.Errorf("api.listen: %w", err)
	}
	server := api.NewServer(serverConfig)
	n.apiServer.Store(server)
	n.addCloser(server.Close)
	n.tasks.Go(func() error { return server.Serve(listener) })
	return nil
}

func (n *node) listPoolNodes() []nodepool.Node {
	entries := n.addresses.listNodes()
	nodes := make([]nodepool.Node, len(entries))
	for index, entry := range entries {
		nodes[index] = netclient.ConvertNode(entry)
	}
	return nodes
}
