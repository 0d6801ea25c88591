# A payroll paid only some rows of its file

**Found by** an independent model tester of the clients.

**Symptom.** Files of 600 paid 500 or 300, with exit status 0.

**Cause.** Rows above the header were discarded as titles, and two ditto marks made one quoted field of two rows.

**Fix.** The shared reader refuses a line above the header that has the form of a row, in this or another layout, and a quoted
field that joins such lines. Other multi-line fields, such as addresses, stay valid.

**Tests.** `TestRowThatWouldBeSkippedIsRefused`.

**Cost** (estimated). A title with adjacent numeric cells, such as `Payroll,2027,3`, is refused.

**Failed attempts.** None.
