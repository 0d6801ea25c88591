# While certified time was ahead, undelivered messages had the age 0

- **Found by** the model that fixed [the age of the latest batch](future-time-hides-outage.md), by reading.
- **Symptom.** The status and the metrics showed no overdue message and no old uncovered change until real time had caught up.
- **Cause.** Both ages were the local time minus a certified timestamp. That timestamp also stands still while it is ahead.
- **Fix.** The age starts at the local time at which the node first saw the message, or saw the change become the oldest, if that is earlier than the timestamp.
- **Tests.** `TestUndeliveredMessageAgesWhileCertifiedTimeIsAhead` and `TestUncoveredChangeAgesWhileCertifiedTimeIsAhead`.
- **Cost** (estimated). One clock reading per batch and destination. While certified time is ahead, a restart resets these ages. No other fix was tried.
