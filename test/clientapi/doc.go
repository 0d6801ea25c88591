// Package clientapi tests the API server, the Go client and the payment commands
// together, against complete nodes that run in the test process.
package clientapi
