# A payment that the client reported as rejected executed afterwards

**Found by** two independent model testers, of the clients and of the request record.

**Symptom.** With 2 s of latency to one validator, `cairn pay` to an unopened chain said `rejected` and `not_applied`. The user opened
the chain and paid under a new ID, and 8 of 40 recipients were paid twice.

**Cause.** The client confirms a rejection by repeating the submission on f+1 members. It cancelled the remaining calls once f+1 agreed,
and ignored failed calls and other answers. A delayed copy arrived after the opening and was admitted. `examples/python/pay.py` likewise
forgot an earlier attempt of unknown effect, and printed no ID when interrupted.

**Fix.** The effect stays `NOT_APPLIED` only if every repetition got an attested refusal or could not be dialed. After the agreement, the
client waits up to 2 s for the others; then the effect is unknown. The Python example remembers unknown effects and prints the ID first.

**Tests.** `TestRefusalByEveryMemberHasAnUnknownEffect`, `TestPythonExamplesAgainstScriptedNodes`.

**Cost** (estimated). With a silent member among those asked, a rejection takes 2 s longer and ends as `unknown`. Other results are unchanged.

**Considered, not built.** A check-only flag: released nodes ignore unknown fields and would admit the operation, so this accounting is
needed anyway. A lookup instead of the repetition: it cannot tell a true rejection from a faulty node that keeps a valid operation and
submits it later. No method stops a faulty node from submitting a truly rejected operation once it has become valid, until its expiry.

**Replaced.** A refusal now [always has an unknown effect](rejected-operation-can-be-resubmitted.md), so the accounting and its Go test are gone.
