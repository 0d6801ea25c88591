# `receipt verify` showed a refunded payment like one that must arrive

- **Found by** an independent model tester of the payment commands.
- **Symptom.** A payer paid through a chain that is no relay, got the refund, and removed the later steps from the receipt. It verified as `sent` to the merchant, with no hint of the detour.
- **Cause.** The text form omitted `via`, and did not say what `sent` leaves open.
- **Fix.** It prints the relay, and says of each `sent` leg that the receipt proves no credit. An offline verifier cannot know whether later steps exist.
- **Test.** `TestSentLegShowsItsRelayAndThatItMayBeRefunded`.
- **Cost.** The text output has one more line per `sent` leg. JSON is unchanged.
- **Failed attempts.** None.
