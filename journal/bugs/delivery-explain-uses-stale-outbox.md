# Without a quorum, `delivery explain` denied an undelivered payment

- **Found by** an independent model tester of the payment commands.
- **Symptom.** In 5 to 9 of 20 calls it printed "no undelivered messages" and exited 0.
- **Cause.** It accepted the stale outbox of a random node, including one that was cut off before the payment.
- **Fix.** A stale page below the highest batch that any surveyed node has applied is read again with that height as its minimum.
- **Test.** `TestDeliveryIsExplainedFromTheLatestStaleOutbox`.
- **Cost.** Without a quorum, the command fails with that cause if the most advanced node cannot serve the chain.
- **Rejected.** Always passing that minimum: one node with a false height would disable the command on a healthy network.
