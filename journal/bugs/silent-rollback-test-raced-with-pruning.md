# The test of a silent rollback raced with pruning

`TestSilentRollbackOfOnePartitionCannotChangeTheSupplyOfVersion4` returns one partition and the only archive to images. In one run the other partition's validators had
already pruned batches 6 and 7 on that archive's word, so no node had them. The network suspended as it should, but `cairn resume propose` could not read a cut.

That is a real limit, and not the test's subject: the validators now keep every batch, as in the other tests that roll back their only archive.
