# `committee submit` activated a protocol version that the members lacked

- **Found by** a model tester of the operator's tools, as a lead.
- **Symptom.** `submit` checked only its own build. With more than f members on an earlier release, the network would halt until they were upgraded.
- **Cause.** No status reported which versions a node executes.
- **Fix.** `NodeStatus.max_protocol_version` does, and a node without it has at most version 2. A member with too low a version counts for no quorum
  of the new committee, and the refusal names it.
- **Test.** `TestSuccessorNeedsAQuorumThatKnowsItsProtocolVersion`.
- **Cost.** One more field in the status.
