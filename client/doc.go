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
// The package may import apiconv, nodepool and everything below them.
package client
