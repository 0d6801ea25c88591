# `lost-disk propose` could name the successor of a replaced member

- **Found by** a model tester, from the code. It was reproduced only in a unit test.
- **Symptom.** After a replacement that keeps the name, with only the new key in the nodes file, `--validator NAME` meant the running successor
  instead of the outgoing member for which the fence waits. Such a statement is false.
- **Cause.** A name was ambiguous only if the nodes file still listed the old key.
- **Fix.** `lost-disk propose` also looks up the members of the previous epoch, and the error gives both keys. That needs a trust root before the latest epoch.
- **Test.** `TestNameOfAnUnlistedOutgoingMemberIsAmbiguous`.
- **Cost.** Until the next committee change, that member must be given by its key.
