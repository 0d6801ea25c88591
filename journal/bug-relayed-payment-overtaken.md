# No fault: a direct payment arrived before an earlier relayed one

- **Found by** an independent model tester's check of its record of requests, in one run with stopped chains.
- **Symptom.** Relay 3000 paid chain 1001 with itself as `via`, in its block 933. It forwarded that credit in its block 1006, after it had paid 1001 directly.
  The checker compares the blocks of one payer's operations within a channel, and reported the order.
- **What is promised.** The brief: "A message counts as sent once its block is certified [...]. It reaches its recipient exactly once and in per-sender order."
  The documents of release f5c4ce1 define a message as "what one chain sends to another", a channel as "the numbered stream of messages from one chain to another",
  and a relay as "a chain that forwards a credit to its final recipient". Their encoding has the relay as that message's `recipient`, and names the `final_recipient` and the `payer` separately.
- **What happened.** Block 933 sent message 8 from 3000 to 3000. Block 1006 consumed it, and sent message 467 from 3000 to 1001. Chain 1001 consumed that between 466 and 468.
  The same checker found the consumed messages of every channel to be a prefix of the sent ones. So each message arrived in the order in which its sender sent it.
- **Who chooses the route.** The payer: `via` is part of the signed leg. The client, `pay` and `payroll` set it only from the caller's field, flag or column.
- **Why it stays.** To order two routes, the recipient would have to refuse a certified direct message until a third chain has acted. A stopped relay would then stall
  its payers' direct payments. Sending a relay's own legs directly would change this one case only, and also what receipts and audits expect.
- **Change.** The manual now says which payments keep their order. `TestKnownBugDirectPaymentsOvertakeThoseThroughAStoppedRelay` shows the order on each route, and the overtaking.
