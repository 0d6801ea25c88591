# A direct payment arrived before an earlier relayed one

- **Found by** an independent model tester's check of its record of requests, in one run with stopped chains.
- **Symptom.** Relay 3000 paid chain 1001 with itself as `via`, in its block 933. It forwarded that credit in its block 1006, after it had paid 1001 directly.
  The checker compares the blocks of one payer's operations within a channel, and reported the order.
- **What is promised.** The brief: "A message counts as sent once its block is certified [...]. It reaches its recipient exactly once and in per-sender order."
  The documents of release f5c4ce1 define a message as "what one chain sends to another", a channel as "the numbered stream of messages from one chain to another",
  and a relay as "a chain that forwards a credit to its final recipient". Their encoding has the relay as that message's `recipient`, and names the `final_recipient` and the `payer` separately.
- **What happened.** Block 933 sent message 8 from 3000 to 3000. Block 1006 consumed it, and sent message 467 from 3000 to 1001. Chain 1001 consumed that between 466 and 468.
  The same checker found the consumed messages of every channel to be a prefix of the sent ones. So each message arrived in the order in which its sender sent it.
- **Who chooses the route.** The payer: `via` is part of the signed leg. The client, `pay` and `payroll` set it only from the caller's field, flag or column.
- **Order across routes stays unpromised.** To order two routes, the recipient would have to refuse a certified direct message until a third chain has acted. A stopped relay would then stall
  its payers' direct payments. The guarantees say so, and `TestStoppedRelayDelaysOnlyItsOwnRouteAndEachRouteKeepsItsOrder` shows it.

## The relay's own payments

Both of these reach the recipient on one channel from one payer, so they should keep their order. The certified rules of versions 1 to 3 cannot change.

| Option | Why not, or why |
|---|---|
| The client drops a `via` that names the payer | It changes the signed digest, so a retry across the upgrade would be a final conflict, and other clients keep the bug. |
| Admission refuses such a leg | It breaks programs that route every payment through one relay, and that work today. |
| The leader stops at the relay's first operation that must wait | A relay that alternates the routes would execute about one operation for each batch (estimated). |
| **Chosen:** the leader leaves out only a direct payment to a recipient with an unforwarded payment via the relay itself | Pending operations may execute in any order. While one waits for a certified payment, later payments via the relay wait too, so it cannot starve. |

With 20 transfers for each batch on random routes to 3 recipients, none waits 6 batches (measured in `TestRelayThatMixesRoutesKeepsTheirOrderAndStarvesNeither`).
Other members count the wait as backpressure, not as censorship. Voters do not check the rule, so a faulty leader or one of 0e0bb7a can still break the order.
`TestRelaysDirectPaymentDoesNotOvertakeItsPaymentViaItself` failed before the change.
