# `bench` called voters valid that check no owner signature

**Found by** an independent model tester, from a documented limit.

**Symptom.** A build whose voters skipped the signatures of proposals got `valid: true`.

**Cause.** The benchmark's forgeries passed through admission, which refused them, so no voter saw one.

**Fix.** After the measurement, an injected fault makes one leader admit a forged transfer, which expires after 3 s. The run is invalid if that executes.
Only one node has the fault, because a voter does not check again what it has admitted. That needs a local network of at least four validators.
A term that ends within milliseconds of the submission makes one such check empty. No other attempt was made.

**Test.** The case `no voter signatures` of `TestBenchmarksRejectDefectiveBuilds`.

**Cost.** About 3 s for each run, after its figures are taken.
