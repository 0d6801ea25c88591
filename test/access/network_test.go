package access

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/lab/localnet"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netclient"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

const pollInterval = 50 * time.Millisecond

func TestMain(m *testing.M) { harness.Main(m) }

type testNetwork struct {
	*localnet.Network
	t         testing.TB
	ctx       context.Context
	directory *netdir.Directory
	keyring   *netdir.Keyring
}

// createNetwork writes a network of four validators on loopback, and starts nothing.
func createNetwork(t testing.TB, adjust func(*localnet.Options)) *testNetwork {
	options := localnet.Options{Spec: testnet.DefaultSpec()}
	if adjust != nil {
		adjust(&options)
	}
	created, err := localnet.Create(t.TempDir(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, created.Close())
		if t.Failed() {
			for _, node := range created.ListNodes() {
				log, _ := os.ReadFile(node.GetPath(localnet.LogFile)) // A node that never started has none.
				t.Logf("the log of %s starts with:\n%.8000s", node, log)
			}
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	n := &testNetwork{Network: created, t: t, ctx: ctx}
	n.directory, err = netdir.Open(n.Path)
	require.NoError(t, err)
	n.keyring, err = netdir.OpenKeyring(n.Path)
	require.NoError(t, err)
	return n
}

// startExposedNetwork starts a network whose only change from the defaults is that its listeners are on every interface.
func startExposedNetwork(t *testing.T, adjust func(*localnet.Options)) *testNetwork {
	t.Parallel()
	n := createNetwork(t, adjust)
	n.exposeListeners()
	n.startNodes()
	return n
}

func useOneValidator(options *localnet.Options) { options.Spec.Validators = 1 }

func exposeAddress(address string) string {
	_, port, _ := strings.Cut(address, ":")
	return "0.0.0.0:" + port
}

func (n *testNetwork) exposeListeners() {
	n.editConfigurations(func(node *config.Node) {
		node.API.Listen = exposeAddress(node.API.Listen)
		node.Admin.Listen = exposeAddress(node.Admin.Listen)
	})
	for index := range n.directory.Nodes {
		entry := &n.directory.Nodes[index]
		entry.APIAddress = "https://" + entry.APIAddress
	}
	require.NoError(n.t, netdir.WriteNodes(filepath.Join(n.Path, netdir.NodesFile), n.directory.Nodes))
}

func (n *testNetwork) editConfigurations(edit func(*config.Node)) {
	for _, node := range n.ListNodes() {
		configuration, err := config.LoadNode(node.GetPath(testnet.ConfigFile))
		require.NoError(n.t, err)
		edit(&configuration)
		require.NoError(n.t, configuration.Save(node.GetPath(testnet.ConfigFile)))
	}
}

// startNodes also shows that /readyz needs neither TLS nor a credential.
func (n *testNetwork) startNodes() {
	require.NoError(n.t, n.Start(n.ctx, n.ListNodes()))
	for _, node := range n.ListNodes() {
		n.waitUntil(func() bool {
			code, _ := n.fetchPage(http.DefaultClient, http.MethodGet, "http://"+node.Addresses.Admin+"/readyz", "")
			return code == http.StatusOK
		})
	}
}

func (n *testNetwork) waitUntil(condition func() bool) {
	n.t.Helper()
	require.Eventually(n.t, condition, harness.Timeout/2, pollInterval)
}

// fetchPage sends token as a browser does. It returns the status code, or 0 and the error.
func (n *testNetwork) fetchPage(httpClient *http.Client, method, url, token string) (code int, body string) {
	request, err := http.NewRequestWithContext(n.ctx, method, url, nil)
	require.NoError(n.t, err)
	if token != "" {
		request.SetBasicAuth("", token)
	}
	return sendRequest(httpClient, request)
}

func sendRequest(httpClient *http.Client, request *http.Request) (code int, body string) {
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(text)
}

// readMetric returns the value of a series, written with its labels, or -1 if node has none.
func (n *testNetwork) readMetric(node localnet.Node, series string) float64 {
	_, text := n.fetchPage(http.DefaultClient, http.MethodGet, "http://"+node.Addresses.Admin+"/metrics", "")
	match := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (\S+)$`).FindStringSubmatch(text)
	if match == nil {
		return -1
	}
	value, err := strconv.ParseFloat(match[1], 64)
	require.NoError(n.t, err)
	return value
}

func (n *testNetwork) requireCommand(arguments string) string {
	n.t.Helper()
	stdout, stderr, exitCode := harness.RunCommand(n.ctx, append(strings.Fields(arguments), "--network", n.Path)...)
	require.Zero(n.t, exitCode, stdout+stderr)
	return stdout
}

// issueTokenFile returns the path of the token of a new credential.
func (n *testNetwork) issueTokenFile(name, scope string) string {
	path := filepath.Join(n.Path, name+".token")
	n.requireCommand("credential issue " + name + " --scope " + scope + " --output " + path)
	return path
}

// issueToken returns the token of a new credential once every node accepts it.
func (n *testNetwork) issueToken(name, scope string) string {
	text, err := os.ReadFile(n.issueTokenFile(name, scope))
	require.NoError(n.t, err)
	token := strings.TrimSpace(string(text))
	for index := range n.directory.Nodes {
		service := n.connectNode(index, token)
		n.waitUntil(func() bool {
			_, err := service.GetNetwork(n.ctx, &cairnv1.GetNetworkRequest{})
			return err == nil
		})
	}
	return token
}

// newClient returns a verifying client.
func (n *testNetwork) newClient(token string) *client.Client {
	configuration := netclient.BuildConfig(n.directory)
	configuration.Token = token
	connected, err := client.New(n.ctx, configuration)
	require.NoError(n.t, err)
	n.t.Cleanup(connected.Close)
	return connected
}

func (n *testNetwork) connectNode(index int, token string) cairnv1.CairnServiceClient {
	return n.newClient(token).ConnectNode(netclient.ConvertNode(n.directory.Nodes[index]))
}

// newHTTPClient returns an ordinary HTTP client that trusts the PEM certificates in roots.
func (n *testNetwork) newHTTPClient(roots string) *http.Client {
	pool := x509.NewCertPool()
	require.True(n.t, pool.AppendCertsFromPEM([]byte(roots)))
	return &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: pool}, ForceAttemptHTTP2: true, DisableKeepAlives: true}}
}

func (n *testNetwork) signOperation(operation *client.Operation) *client.Operation {
	signer := netdir.DeriveOwnerKey(*n.keyring.OwnerSeed, operation.Chain).NewSigner()
	operation.Signature = signer.Sign(operation.ComputeDigest(n.directory.Genesis.Network().ID))
	return operation
}

func (n *testNetwork) sendPayment(payer *client.Client, sender, recipient client.ChainID) (client.Result, error) {
	transfer := n.signOperation(client.NewTransfer(sender, client.Leg{Recipient: recipient, Amount: 1}))
	return payer.Submit(n.ctx, transfer, client.SubmitOptions{Wait: client.WaitCredited})
}

func (n *testNetwork) requirePayment(payer *client.Client, sender, recipient client.ChainID) {
	n.t.Helper()
	result, err := n.sendPayment(payer, sender, recipient)
	require.NoError(n.t, err)
	require.Equal(n.t, client.StatusCredited, result.Status)
}
