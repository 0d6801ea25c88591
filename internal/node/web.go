package node

import (
	"net/http"

	"github.com/corvane-pay/cairn/client"
	"github.com/corvane-pay/cairn/internal/ops/web"
)

func (n *node) newWebHandler() http.Handler {
	trustRoot := n.verifier.LatestEpoch() // The node has not loaded any committee change yet.
	server := web.NewServer(func() client.Config {
		return client.Config{Genesis: n.genesis, TrustedEpoch: trustRoot, Nodes: n.listPoolNodes(), TLS: n.credentials.TLS}
	})
	n.addStopper(server.Close)
	return server
}
