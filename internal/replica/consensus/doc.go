// Package consensus certifies the batches of one partition. It owns two-phase
// voting with locks, timeout certificates, excluded chains, leader terms, the
// signing fence, the durability margin, the epoch switch and the wire messages
// of all of these. It may import only codec, merkle and protocol.
//
// A Machine is a pure state machine: it does no I/O, reads no clock, draws no
// random numbers and treats batch bodies as opaque bytes. It is not safe for
// concurrent use. After one or more inputs, its driver must:
//
//  1. call CastVote if FindPendingVote reports a vote;
//  2. call TakeOutput and act on every field as Output describes;
//  3. call Propose if CanPropose reports true and a batch is due;
//  4. arrange for a call of Tick no later than NextDeadline.
//
// A key outside the committee (an archive, a future member or a retired member)
// runs the same Machine. It follows certificates and answers fence queries, and
// it starts to vote when an epoch that names it begins.
//
// The Machine holds the rules that combine its parts. Each part owns its state, reads the
// shared view, and uses only the parts before it in connectParts.
//
// docs/internals/consensus.md gives the protocol and its safety argument.
package consensus
