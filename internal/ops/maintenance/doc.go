// Package maintenance implements both ends of the reservation of an outage: the Book in
// which a node stores reservations, and the Operator that requests and releases them.
// It may import client, netstatus and config.
//
// Nodes only store. An Operator writes its request to a quorum of the members, then surveys
// the network, and grants itself the outage if it is safe together with every reservation
// in that survey. Of any set of concurrent requests, the one whose write completed last sees
// all the others, so the granted ones are safe together.
package maintenance
