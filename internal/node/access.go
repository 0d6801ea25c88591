package node

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/node/budget"
	"github.com/corvane-pay/cairn/internal/ops/access"
	"github.com/corvane-pay/cairn/internal/ops/admin"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// The admin listener has at most maxAdminConnections, and 1/adminOpenFileDivisor of the open files.
const (
	maxAdminConnections  = 256
	adminOpenFileDivisor = 16
)

// loadAccess prepares the certificates and the credentials of the listeners, and those that the node presents to others.
func (n *node) loadAccess() error {
	certificate, err := apitls.NewNodeCertificate(n.privateKey, apitls.ExtractHost(n.findOwnEntry().APIAddress))
	if err != nil {
		return err
	}
	if n.credentials, err = apitls.NewNodeCredentials(n.privateKey); err != nil {
		return err
	}
	if n.guard, err = access.NewGuard(access.ListNodeFiles(&n.config), certificate); err != nil {
		return err
	}
	n.refreshAccess()
	return nil
}

// refreshAccess applies changes to the credentials, the certificate, the nodes file and the committee.
func (n *node) refreshAccess() {
	var keys []protocol.PublicKey
	for _, entry := range n.addresses.listNodes() {
		keys = append(keys, entry.Key)
	}
	// Without a current replica, the latest known committee may hold retired keys.
	if server := n.apiServer.Load(); server != nil && server.HasCurrentReplica() {
		for _, member := range n.verifier.LatestEpoch().Members {
			keys = append(keys, member.Key)
		}
	}
	n.guard.SetNodeKeys(n.signer.PublicKey(), keys)
	n.warnings.setWarning(warningCredentials, n.guard.ReloadCredentials())
	n.warnings.setWarning(warningTLS, errors.Join(n.guard.ReloadCertificate(time.Now()), n.checkAPIScheme()))
}

func (n *node) servesAPIWithTLS() bool {
	settings := &n.config.API
	return settings.TLSCertificateFile != "" || settings.Authentication.IsRequired(settings.Listen)
}

// checkAPIScheme returns an error if the nodes file makes clients connect without the TLS that the listener requires.
func (n *node) checkAPIScheme() error {
	address := n.findOwnEntry().APIAddress
	if n.servesAPIWithTLS() && strings.HasPrefix(apitls.FormatURL(address), "http://") {
		return fmt.Errorf("api.listen serves TLS, but api_address in nodes_file is %q, expected %q", address, "https://"+apitls.TrimScheme(address))
	}
	return nil
}

// authenticateOperator accepts a token or this node's own key, but not another validator's.
func (n *node) authenticateOperator(request *http.Request) (*access.Caller, error) {
	if apitls.ExtractPeerKey(request.TLS) == n.signer.PublicKey() {
		return n.guard.AuthenticateClientOrNode(request)
	}
	return n.guard.AuthenticateClient(request)
}

func (n *node) startAdmin() error {
	settings := &n.config.Admin
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return fmt.Errorf("admin.listen: %w", err)
	}
	listener = budget.NewListener(listener, min(maxAdminConnections, GetOpenFileLimit()/adminOpenFileDivisor))
	authenticate := access.SelectOpenAuthenticator(settings.Authentication, nil)
	if settings.Authentication.IsRequired(settings.Listen) {
		listener, authenticate = n.guard.OfferTLS(listener), n.authenticateOperator
	}
	server := access.NewHTTPServer(admin.ProtectHandler(admin.NewHandler(n, n.newMetricsHandler(), n.newWebHandler()), authenticate, n.signer.PublicKey()))
	server.ErrorLog = access.NewErrorLog(n.logger, "admin server error")
	n.addCloser(server.Close)
	n.tasks.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return fmt.Errorf("serve the admin listener: %w", err)
		}
		return nil
	})
	return nil
}

// GetOpenFileLimit returns the number of files that the process may have open.
func GetOpenFileLimit() int64 {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for an invalid argument.
	return int64(min(limit.Cur, math.MaxInt32))
}

func (n *node) collectAccess(sink metricSink) {
	sink.add("api_certificate_expiry_timestamp_seconds", "When the API's TLS certificate expires.", float64(n.guard.GetCertificateExpiry().Unix()))
	server := n.apiServer.Load()
	if server == nil {
		return
	}
	for _, usage := range server.ListBudgetUsage() {
		sink := sink.withLabel("budget", usage.Name)
		sink.add("api_budget_used", "What clients hold of a budget.", float64(usage.Used))
		sink.add("api_budget_capacity", "The size of a budget.", float64(usage.Capacity))
		sink.add("api_budget_refusals_total", "Calls and connections that were ended for lack of room in a budget.", float64(usage.RefusalCount))
	}
}
