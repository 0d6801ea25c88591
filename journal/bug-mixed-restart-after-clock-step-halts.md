# Restarts on f5c4ce1 after a clock step halt a mixed network (open)

**Found by** an independent model tester of the fixes to clock steps. It is a regression of the rule that restarted members cannot confirm a forward step.

**Symptom.** Two of four members ran f5c4ce1, every clock stepped 15 s forward, and those two restarted. Nothing was certified until a third member restarted.

**Cause.** That release starts with the wall clock and adopts no other, and upgraded members follow a forward step only for f+1 witnesses or a quorum.

**Not fixed.** No fix has been built. Letting f+1 members of that release confirm a step would let them certify a wrong one again, which cannot be undone.

**Test.** `clocks/mixed_restart_after_clock_step_halts.py` in `test/knownbugs`, expected to fail.
