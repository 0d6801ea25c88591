# A malformed stream request failed as retryable

An independent model tester of the API found that an unknown field or an oversized message in a stream's request gave `UNAVAILABLE`, so a client would repeat it without end.

**Cause.** A stream's request is decoded inside the interceptor, which turned every error without a reason into `UNAVAILABLE`.

**Fix.** The codecs and the size check mark their errors, and the interceptor passes those on as a unary method does. A broken connection stays retryable.
A `SubmitStream` ends with `INVALID_REQUEST` and an unknown effect, because its earlier messages may execute.

**Test.** `TestInvalidStreamRequestGetsAShortAndFinalError`. **Cost.** None.
