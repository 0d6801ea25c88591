# A preempted thread looked like a step of the clock

- **Symptom.** On an overloaded machine, nodes logged `ignoring a step of the system clock by 0s` as an error, and cleared it again.
  One run of the API tests had 4 such warnings, and one with 0e0bb7a had 7 (**measured**).
- **Cause** (from reading the code). The time in suspension is the difference of two clocks, which two system calls read. A preemption of over 100 ms between them
  was an unexplained step. In the first reading of a process, that error would have stayed, because a step of 0 never replaces that reading.
- **Fix.** `readClocks` repeats a reading that took over 1 ms, and accepts the eighth, so that a system with slow calls cannot block it.
  `TestPreemptionDuringAReadingIsNoSuspension` injects the delay. The overload was not repeated after the fix.
