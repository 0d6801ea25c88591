# Reads outside the loop

A read waited in the event loop behind batch execution. It now copies the committed version under a lock
that the loop holds only while it commits.
