# A stream's idle timeout was reported as "context canceled"

- **Found by** a model that fixed the failures on slow links.
- **Symptom.** A history stream from a silent node failed with "context canceled", although the caller had canceled nothing.
- **Cause.** The watchdog canceled the stream's context without a cause.
- **Fix.** The error names the idle timeout and its duration. It is still `UNAVAILABLE` and retryable.
- **Test.** `TestIdleStreamReportsItsTimeout`.
- **Cost.** None.
