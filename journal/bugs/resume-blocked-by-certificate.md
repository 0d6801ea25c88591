# A certificate without a body blocked `resume propose`

**Found by** an independent model tester of backup and restore, in 4 of 18 wipes of every member under load.

**Cause.** An archive learns a certificate before its body. `propose` waited for a node to apply that batch, and nodes accepted a statement for no other.

**Fix.** The search starts from the last batch that a node holds. A later certificate is given up once every member and archive has answered or has a lost-disk
statement. The resume statement [discards it](resume-creates-money.md) like any other later batch.

**Test.** `TestCertificateWithoutABodyDoesNotBlockAResume`.

**Cost.** The nodes that know the certificate restart their services once.
