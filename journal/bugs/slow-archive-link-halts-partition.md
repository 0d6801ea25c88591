# A restarted validator caught up from an archive on a slow link

- **Found by** an independent model tester of the core.
- **How it showed.** A validator that the quorum needed fetched 20 MB from an archive at 1 Mbit/s, although two fast validators had the batches.
  Payments halted for 165 s instead of 2 s.
- **Cause.** The first response took over 20 ms, so the node counted as distant and preferred the fastest source. Only that source had a rate,
  and the rates of unused sources expired after 30 s. Within 16 batches of the tip, the source was kept whatever it took.
- **Fix.** Until more than half of the peers have a rate, each pass begins with one that has none. Rates last until a source fails a request.
  A response of over 500 ms ends the source's turn near the tip too.
- **Test.** `TestSlowFirstSourceDoesNotRemainTheOnlySource`. In 16 restarts of the tester's script, payments resumed after 0.7 to 18.3 s (measured).
  A response that is still arriving is not interrupted, so a large batch from the slow source is still waited for.
- **Cost** (estimated). A distant node of 40 sends its first 20 requests over cold connections, unless a snapshot download has measured the peers.
  If most peers lack the batches, each response costs one more round trip.
- **Failed attempt.** Without a pause after a timeout, a silent majority of peers cost a timeout for most responses: `TestSilentMajorityOfPeersTakesABoundedShareOfTheTime`.
- **Rejected.** Measuring only f+1 sources: two archives behind one slow link would be enough to hide the validators.
