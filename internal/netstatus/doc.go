// Package netstatus collects the status of every node of a network, and derives
// from it the health of each partition and whether validators can be wiped. It may
// import client and protocol.
package netstatus
