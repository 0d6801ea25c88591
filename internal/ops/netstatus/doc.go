// Package netstatus collects the status of every node of a network, and derives
// from it the problems of the network, its reserved outages, whether validators can be wiped, and what
// blocks a delivery. It may import client, health and protocol.
package netstatus
