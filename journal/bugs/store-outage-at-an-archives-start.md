# A short store outage made a new archive stop, or execute from genesis

- **Found by** an independent model tester of the open leads.
- **How it showed.** The store reset connections for 2 s. The archive stopped for lack of an accounts file. With that file it executed from genesis.
- **Cause.** One failed probe, listing or download ended the search for a snapshot, and a later start imports none over saved state.
- **Fix.** A partition without state retries every 2 s while a store that may have a snapshot fails, and raises a warning. A damaged object is no such failure.
- **Test.** `TestEmptyArchiveWaitsForAStoreThatIsDownAtItsStart`.
- **Cost** (estimated). Such an archive answers no peer until the store returns or is removed. In the launch window, one with an accounts file does not wait, so a dead store cannot block a launch.
- **Alternatives and limits.** A timeout would bring the bug back with every longer outage.
