# Expected failures for the open bugs

Each open bug with a reproduction keeps its tester's script in `test/knownbugs`, and `make known-bugs` requires that it still fails.
Porting about 80 scripts to Go first would have taken the time of their fixes, each of which replaces its script with a Go test.

- A bug counts as open if it shows in one of three runs, because set-ups can time out on a loaded machine. A script that often misses its trigger is marked, and is skipped then.
- The first lint pass removed unused imports from the harnesses. The scripts take those through `import *`, so five set-ups failed. That rule is off.
- Two scripts were ported. The mass wipe now counts a halt as a lost payment, which is stricter. The retired nodes of the discarded-log script
  delete their progress records, without which they would refuse their rollback.
- 98 scripts took 3,775 s in total, four at a time on a busy machine (measured).
