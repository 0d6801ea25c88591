# `committee submit` admitted a member with a stopped chain

**Found by** an independent model tester of the operator's tools.

**Symptom.** The joiner had stopped chain 5 and another member was down. After the change, that chain had two voters of the three that it needs.

**Cause.** A partition was ready whatever the state of its chains.

**Fix.** See [the check of a new committee](submit-ignores-reservations.md).

**Test.** `TestSuccessorNeedsAQuorumOfVotersForEveryChain`.

**Cost.** None.
