// Package client is the Go client of a Cairn network.
//
//	c, err := client.New(ctx, client.Config{NetworkID: id, Addresses: []string{"10.0.0.1:7401"}})
//	if err != nil {
//		return err
//	}
//	defer c.Close()
//	payment := client.NewTransfer(1, client.Leg{Recipient: 2, Amount: 250})
//	c.SignOperation(payment, client.NewSigner(privateKey))
//	result, err := c.Submit(ctx, payment, client.SubmitOptions{Wait: client.WaitCredited})
//
// An operation's ID makes it idempotent. Store the ID before submitting, and after
// a crash or an error with EffectUnknown submit the same operation again.
//
// A Client is safe for concurrent use. It batches concurrent submissions on one
// stream per partition, retries them until their context ends, and moves to
// another node when one is dead, paused, slow or cut off. Its reads never show an older
// state than an earlier read or result.
//
// By default it trusts no single node: results, chain states and blocks are checked
// against certificates of the committee, which it follows from its trust root. What
// has no proof, such as a refusal or that a state is the latest, needs the signatures of f+1 members.
//
// # Failover
//
// A partition's operations go to the first of up to 12 random nodes to answer, and so usually to one in the client's region. The client leaves:
//
//   - a dead, restoring or stopped node at once, a paused one after about 0.2 s (0.5 s if no other is ahead), and one that certifies nothing after 0.9 s;
//   - a node that reports a lag above 0.5 s, or whose results have taken over 0.5 s for 2 s;
//   - a node whose result takes three times the usual time, but 0.5 to 1.5 s;
//   - while results take over 100 ms, a node that reaches a batch 75 ms, or half of the usual time, later than a second one.
//
// It leaves a slow node at most once a second, and up to every 16 s while the next are slow too. It then repeats at most 4,096
// submissions at once. A read is repeated on a second node after 0.25 s, and runs discovery if it fails or takes a second.
//
// # Old results
//
// After OUTCOME_UNKNOWN the client looks the operation up in history. If a credit's blocks stay unavailable for a second, it asks f+1
// validators, and once all nodes have pruned a batch, it does so for groups of about 500 results. Such a result, like a statement, names
// no batch. So before its next read of that partition, the client asks a quorum for their heights, and requires the following batch.
//
// The package may import apiconv, nodepool and everything below them.
package client
