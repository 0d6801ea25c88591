// Package voterbench measures what a payment costs one voter of a large committee, on one machine.
//
// Record runs one real node, which leads every partition, among stub members that vote
// without executing. It stores what one of those members receives, and its votes. Replay
// sends that stream over the peer transport to a real node with the same key. Votes are
// deterministic, so Replay waits for each recorded one: the node can skip no work.
//
// The package may import loadgen, localnet, deploy, node and the packages below them.
package voterbench
