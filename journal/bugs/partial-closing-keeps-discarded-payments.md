# A closing of a discarded history gave a passed close with wrong balances

**Found by** an independent model tester of the operator's tools.

**Symptom.** After a disaster recovery, a repeated close continued from its `.partial` file, and exited 0 with 20 of 20 balances wrong.

**Cause.** A closing's last header was compared only with the next batch that the replay applied, and none preceded `--at`.

**Fix.** The audit always compares it with the network's next header. No other attempt was made.

**Test.** `TestClosingOfADiscardedHistoryFailsAlthoughNoBatchIsReplayed`.

**Cost.** None.
