# A joiner's own pause raised its timeouts

- **Symptom.** Four validators with 60 MB of state serve 3 MB/s. One is wiped, and paused during its download. The other three are replaced under load, and it is resumed.
  It was usually ready after 14 s, but sometimes only after a minute, with `no valid answer for 1m1.9s`.
- **Cause.** A response that arrived during the pause counted the pause as its response time. The timeout is four times that, and a download gives up after ten timeouts.
  No later response replaced the sample, because its source was gone, and only a response expired old samples.
- **Fix.** Maintenance ticks the `FlowController`, which sums the gaps above two intervals. A wait that was mostly such a gap gives no sample, resizes no window or request,
  and earns one more timeout. A sample also ends when its source refuses a connection, or after 30 s. Snapshots, batches, ancestry and refills share that controller.

| Option | Verdict |
|---|---|
| Count at most the timeouts that the node has waited | Not built. A sample of 2 s still means a wait of 80 s (calculated). |
| Subtract the stall from the sample | Not built. A result near 0 would become the fastest response ever, and a distant node would count as near. |
| **Discard the sample** | Chosen |

Time from the resume until the validator is ready, **measured** on real processes with protocol version 3, on a busy machine. Most runs of the two sides were concurrent.

| | Runs | Up to 5 s | 9 to 15 s | Longer |
|---|---|---|---|---|
| Before | 21 | 7 | 11 | 64, 65 and 70 s |
| After | 17 | 8 | 9 | None |

Three runs with protocol version 4 took 14 to 15 s after the fix. These counts alone would not show the fix. `TestOwnPauseDoesNotLengthenTheWaitForSources` does, in virtual time: a pause of 3 s raised the timeout from 2 s to 12 s before.

A joiner still waits for ten timeouts of 1 s before it leaves a pivot whose sources all refuse connections, because they may be restarting.
