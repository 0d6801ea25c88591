// Package api serves the client API as gRPC and as JSON over HTTP on one port. It
// owns request limits, the admission checks that involve other partitions,
// routing (see route.go), waiting for credits, and feeding the history index.
// It may import replica, history, receipt, apiconv, nodepool and everything below them.
package api
