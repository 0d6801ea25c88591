# `GetReceipt` with `Leg` and `DiscloseBlocks` reported a credited payroll as sent

**Found by** an independent model tester of the fixes to the client.

**Symptom.** The answer had every leg, and showed all but the requested one, and the payment, as `sent`.

**Cause.** The node collects only that leg's blocks. The client replaced its answer by what those blocks prove of all legs.

**Fix.** The client derives the payment for the requested leg, as the node does. No other fix was tried.

**Test.** `TestReceiptWithWholeBlocksDescribesOnlyTheRequestedLeg`.

**Cost.** None.
