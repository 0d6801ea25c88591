// Package delivery moves certified messages and acks between the chains of a network.
//
// The leader of a partition subscribes to one numbered stream from each partition, and reads the streams in turn.
// The provider of a stream is the leader's own validator, or another member while that one fails. It sends
// only what the leader has granted a window for: new batches from memory, and through one repair loop whatever
// else the outboxes still hold. Voters watch overdue messages, and suspect a leader that withholds them.
// The package also owns both kinds of message proof, and the evidence that accompanies a proposal.
//
// Delivery affects only liveness. A recipient consumes just the next sequence of
// a channel, so a lost, repeated or reordered Delivery never changes a result.
//
// A Service is confined to its partition's event loop. The package may import
// chain and every package below it. See docs/internals/earlier-versions.md#delivery-and-backlogs.
package delivery
