package access

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/clientlib/apitls"
	"github.com/corvane-pay/cairn/internal/lab/testnet"
	"github.com/corvane-pay/cairn/internal/ops/config"
	"github.com/corvane-pay/cairn/internal/ops/netdir"
	cairnv1 "github.com/corvane-pay/cairn/proto/cairn/v1"
	"github.com/corvane-pay/cairn/test/harness"
)

func TestRevocationEndsOpenStreams(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	revoked, kept := n.connectNode(0, n.issueToken("revoked", "submit,read:1")), n.connectNode(0, n.issueToken("kept", "submit"))
	watch, err := revoked.WatchChain(n.ctx, &cairnv1.WatchChainRequest{Chain: 1, Follow: true})
	require.NoError(t, err)
	require.True(t, watch.Receive())
	revokedStream, err := revoked.SubmitStream(n.ctx)
	require.NoError(t, err)
	keptStream, err := kept.SubmitStream(n.ctx)
	require.NoError(t, err)
	requireAnswer := func(stream *connect.BidiStreamForClientSimple[cairnv1.SubmitStreamRequest, cairnv1.SubmitStreamResponse]) {
		require.NoError(t, stream.Send(&cairnv1.SubmitStreamRequest{MonitoredPartition: new(uint32(0))}))
		_, err := stream.Receive()
		require.NoError(t, err)
	}
	requireAnswer(revokedStream)
	requireAnswer(keptStream)

	n.requireCommand("credential revoke revoked")
	require.NotContains(t, n.requireCommand("credential list"), "revoked")
	_, err = revokedStream.Receive()
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err), err)
	for watch.Receive() {
		require.Empty(t, watch.Msg().Blocks)
	}
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(watch.Err()), watch.Err())
	_, err = revoked.GetNetwork(n.ctx, &cairnv1.GetNetworkRequest{})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))

	path := filepath.Join(n.Path, netdir.CredentialsFile)
	text, err := config.ReadText(path)
	require.NoError(t, err)
	require.NoError(t, config.WriteFile(path, append(text, "\n[[credential"...), config.PublicFileMode))
	n.waitUntil(func() bool { return n.readMetric(n.ListNodes()[0], `cairn_warning{kind="credentials_file"}`) == 1 })
	requireAnswer(keptStream)
}

func TestOnlyListedNodeKeysAreTrusted(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	otherKey := netdir.GenerateKey()
	var err error
	n.directory.Credentials, err = apitls.NewNodeCredentials(otherKey)
	require.NoError(t, err)
	_, err = n.connectNode(0, "").GetNetwork(n.ctx, &cairnv1.GetNetworkRequest{})
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(err))

	n.directory.Nodes[0].Key = otherKey.NewSigner().PublicKey()
	_, err = n.connectNode(0, "").GetNetwork(n.ctx, &cairnv1.GetNetworkRequest{})
	require.ErrorContains(t, err, "neither holds node key")
}

func TestCommandsUseTheTokenOfTheNetworkDirectory(t *testing.T) {
	n := startExposedNetwork(t, nil)
	for _, command := range []string{"chain show 1", "pay --from 1 --to 2 --amount 5"} {
		_, stderr, exitCode := harness.RunCommand(n.ctx, append(strings.Fields(command), "--network", n.Path)...)
		require.NotZero(t, exitCode)
		require.Contains(t, stderr, "cairn credential issue")
	}
	stdout, _, _ := harness.RunCommand(n.ctx, "doctor", "--config", n.ListNodes()[0].GetPath(testnet.ConfigFile))
	require.Contains(t, stdout, "4 of 4 nodes answer")
	require.Contains(t, stdout, "the node is running")

	n.issueToken(strings.TrimSuffix(netdir.TokenFile, ".token"), "submit,read:1")
	n.requireCommand("pay --from 1 --to 2 --amount 5 --wait credited")
	require.Contains(t, n.requireCommand("chain show 1 --min-height 1 --json"), `"999995"`)
	n.requireCommand("statement 1 --output " + filepath.Join(t.TempDir(), "statement.csv"))
	_, stderr, exitCode := harness.RunCommand(n.ctx, "chain", "subscribe", "1", "2", "--network", n.Path)
	require.NotZero(t, exitCode)
	require.Contains(t, stderr, "was sent, but whether chain 2 accepted the subscription is unknown")
}

func TestAdminListenerRequiresCredentialsExceptForHealthAndMetrics(t *testing.T) {
	n := startExposedNetwork(t, useOneValidator)
	address, httpClient := n.ListNodes()[0].Addresses.Admin, n.newHTTPClient(n.requireCommand("credential certificate validator-0"))
	for _, url := range []string{"http://" + address + "/livez", "http://" + address + "/metrics", "https://" + address + "/readyz"} {
		code, body := n.fetchPage(httpClient, http.MethodGet, url, "")
		require.Equal(t, http.StatusOK, code, body)
	}
	tokens := map[string]string{}
	for scope := range strings.FieldsSeq(anyScope) {
		tokens[scope] = n.issueToken(strings.ReplaceAll(scope, ":", "-"), scope)
	}
	tokens["admin"] = n.issueToken("admin", "admin:"+n.directory.Nodes[0].Key.String())
	tokens["other-admin"] = n.issueToken("other-admin", "admin:"+netdir.GenerateKey().NewSigner().PublicKey().String())
	for route, scopes := range map[string]string{
		"GET /": anyScope + " admin other-admin", "GET /data/overview": "read-all operate", "GET /data/chains/1": chainReaders, "GET /data/chains/1/delivery": "read-all",
		"GET /status": "admin", "GET /faults": "admin", "POST /reload": "admin", "GET /debug/pprof/heap": "admin",
		"GET /data/../status": "admin",
	} {
		method, path, _ := strings.Cut(route, " ")
		code, _ := n.fetchPage(httpClient, method, "https://"+address+path, "")
		require.Equal(t, http.StatusUnauthorized, code, route)
		for scope, token := range tokens {
			expected := http.StatusForbidden
			code, _ = n.fetchPage(httpClient, method, "http://"+address+path, token)
			require.Equal(t, expected, code, "%s without TLS", route)
			if slices.Contains(strings.Fields(scopes), scope) {
				expected = http.StatusOK
			}
			code, body := n.fetchPage(httpClient, method, "https://"+address+path, token)
			require.Equal(t, expected, code, "%s with %s: %s", route, scope, body)
		}
	}
}

func TestPythonExamplePaysWithAToken(t *testing.T) {
	if err := exec.CommandContext(t.Context(), "python3", "-c", "import cryptography").Run(); err != nil {
		t.Skipf("python3 with the cryptography package is not installed: %v", err)
	}
	n := startExposedNetwork(t, useOneValidator)
	keyPath, rootsPath := filepath.Join(n.Path, "owner.key"), filepath.Join(n.Path, "roots.pem")
	require.NoError(t, netdir.WriteKeyFile(keyPath, netdir.DeriveOwnerKey(*n.keyring.OwnerSeed, 1)))
	require.NoError(t, config.WriteFile(rootsPath, []byte(n.requireCommand("credential certificate validator-0")), config.PublicFileMode))
	for scope, expected := range map[string]string{"submit": "STATUS_CREDITED", "read-all": "lacks the permission submit"} {
		n.issueToken(scope, scope)
		output, _ := exec.CommandContext(n.ctx, "python3", "../../examples/python/pay.py", "--url", n.directory.Nodes[0].APIAddress, "--ca-file", rootsPath,
			"--token-file", filepath.Join(n.Path, scope+".token"), "--key-file", keyPath, "--sender", "1", "--recipient", "2", "--amount", "5").CombinedOutput()
		require.Contains(t, string(output), expected)
	}
}
