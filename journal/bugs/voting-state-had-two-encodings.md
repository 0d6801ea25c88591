# A voting state had several encodings

**Found by** `FuzzDecodeVotingState`, when a model that reviewed the round's test changes ran every fuzzer.

**Symptom.** The fuzzer failed by chance. No node is known to be affected: no build writes such a state.

**Cause.** The encoder omits its two optional fields if they are zero, but the decoder also accepted them as explicit zeros.

**Fix.** The decoder refuses a state that ends with an optional field of zero.

**Test.** Three new seeds of that fuzzer fail without the fix. **Cost.** None.
