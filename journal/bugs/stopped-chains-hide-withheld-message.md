# A backlog for stopped chains hid a message that the leader withheld

- **Found by** a model reviewer of the delivery streams, by reading.
- **Symptom.** With 4,000 messages waiting for stopped chains, no voter suspected a leader that left out another one.
- **Cause.** A source watches one overdue message, drawn at random twice a second. Almost every draw hit a stopped recipient, and was wasted.
- **Fix.** The source remembers for 30 s which recipients the destination has called blocked, and draws again at once, up to 32 times per report.
  If the drawn batch has nothing else, it searches 16,384 messages from the newest overdue batch backward.
- **Test.** `TestBacklogOfStoppedChainsDoesNotHideAWithheldMessage`.
- **Cost** (estimated). Up to 32,768 map lookups per draw while a recipient is blocked. A chain that runs again is not watched for up to 30 s.
- **Remains.** A source learns about 2,000 blocked recipients per 30 s, so a backlog spread over more can still hide a message until the term ends.
