# One node's false epoch disabled `status`, `maintenance` and `committee submit`

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node that reported epoch 99 made each of them fail, so the operator could not replace it.

**Cause.** A survey failed unless the highest reported epoch was proven.

**Fix.** The survey continues with the highest proven epoch, and a later claim is an error of that node. It still fails if more than f members make one.
The same mistake let the node with the highest claimed batch hide an overdue payment; the reports of f+1 members now count too. No other attempt was made.

**Test.** `TestUnprovenEpochIsAnErrorOfItsNodeUnlessACorrectMemberReportsIt`, `TestOneNodeCannotHideAnOverduePayment`.

**Cost.** One failed query for the proof in each survey while the node lies.
