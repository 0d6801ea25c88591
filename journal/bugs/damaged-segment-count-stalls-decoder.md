# One damaged count made the segment decoder take seconds

**Found by** a model that reviewed the round's test changes, while it looked for the reason why `FuzzDecodeSegment` had stalled for 7 minutes.

**Symptom.** Three altered bytes in the counts of an 18 kB segment took 4 s and 303 MiB of allocations to be refused (measured on a loaded
machine; the intact segment takes 1 ms). The answer was right. The fuzzer repeated such inputs while it minimized them.

**Cause.** The decoder followed a count until the body reached the limit of all bodies, 16 MiB, although the segment declares each body's size.

**Fix.** It stops at the declared size. A segment whose size and count are both damaged can still take that long for one batch.

**Test.** `TestDamagedCountDoesNotExpandABodyToTheSizeLimit`. 5,000 runs of the fuzzer take 11 s, and had not finished after 108 s (measured once each).

**Cost.** None: a valid body never exceeds its declared size.

**Failed attempt.** `-fuzzminimizetime 1s` hid the stall, and weakened the fast fuzzers. See [the test changes](../test-changes-version-3.md).
