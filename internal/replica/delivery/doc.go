// Package delivery moves certified messages and acks between the chains of a
// network. It owns both kinds of message proof, the index of unacknowledged messages and their retries,
// the leader's inbox, and the evidence that accompanies a proposal.
//
// Delivery affects only liveness. A recipient consumes just the next sequence of
// a channel, so a lost, repeated or reordered Delivery never changes a result.
//
// A Service is confined to its partition's event loop. The package may import
// chain, fault and every package below them.
package delivery
