# The error of a failed stream depended on the order of a map

- **Found by** a model that fixed other bugs of the client, by reading.
- **Symptom.** If one node had pruned the cursor, one refused the caller and one was down, a stream with `Follow` either waited or ended, at random.
- **Cause.** The client reported the first failure that a map yielded.
- **Fix.** It prefers a retryable failure, and then the lowest address.
- **Test.** `TestStreamFailureDoesNotDependOnTheOrderOfAMap`. **Cost.** None. **Failed attempts.** None.
