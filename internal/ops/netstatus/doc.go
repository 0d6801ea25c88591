// Package netstatus collects the status of every node of a network, and derives
// from it the health of each partition, whether validators can be wiped, and what
// blocks a delivery. It may import client and protocol.
package netstatus
