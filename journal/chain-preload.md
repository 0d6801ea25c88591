# Loading chains before their first use

On 40 machines the worst p99 of a run, 1,400 ms, was in its first 6 s (**measured**). Every payment then touched a chain that
was not loaded, so execution waited for a store lookup and the verification of a head.

Once a ledger is current, it now reads heads in store order through one cursor, outside the loop, until three quarters of its cache are used.
The latest checkpoints come first, because those chains were active.

An [earlier trial](chain-execution.md) loaded them at the start and gained nothing. It measured a restart under overload, where there is no idle
time to move the work into. This one does not delay a start.
