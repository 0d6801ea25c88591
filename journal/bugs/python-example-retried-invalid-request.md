# The Python example retried an invalid request for 90 s

An independent model tester of the clients reported that `pay.py` repeated a request after HTTP 400, and then called its outcome unknown.

**Cause.** It treated every HTTP error except 401 and 403 as a lost answer.

**Fix.** It exits at once with the node's message. It reports an unknown outcome only if an earlier attempt may have been admitted.

**Test.** `test_invalid_request_is_not_retried`. **Cost:** none.
