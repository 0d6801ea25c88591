# A forwarded stream omitted messages and succeeded

An independent model tester of the API found this. A client whose other streams held its share of `response_bytes` received 39,000 of
40,000 statement rows without an error. Watches and batch streams had gaps too.

**Cause.** The cursor advanced before the send. The send's error was taken for a failure of the upstream node, so the stream resumed on
the next node, after the unsent message.

**Fix.** All three cursors advance only after a successful send, and an error of the send ends the forwarded stream.

**Test.** `TestForwardedStreamFailsIfMessageCannotBeSent`.

**Cost** (estimated). None: the call fails with `OVERLOADED`, as a local stream does.
