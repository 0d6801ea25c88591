# After Ctrl-C, the Python example printed no ID, and its payment executed later

**Found by** an independent model tester of the clients.

**Symptom.** Interrupted during an outage, `examples/python/pay.py` printed only a traceback. Running it again paid twice.

**Cause.** It printed the generated ID only with the result.

**Fix.** It prints the ID before the first attempt, as part of [the fix of rejections](rejected-payment-executed.md). It costs nothing.

**Test.** `test_id_is_printed_before_the_first_attempt`, which `TestPythonExamplesAgainstScriptedNodes` runs.
