# Alerts under real faults

## Problem

With 10 of 40 members 150 ms late, certificates lacked the durability margin and the alert was silent. Late members still count
as active, a certificate is trimmed to a quorum, and the rule took the minimum over members of a gauge that only the collector set.
Its test used a synthetic series that no network produces. Measured in the simulated cluster: 0 of 40 members reported the miss.

## Options

| Option | Result |
|---|---|
| Alert on `cairn_margin_misses_total` | Blind for an operator who scrapes only one validator, which leads 1 term in 40. |
| A flag in the certificate | Changes a stored format for a value that nobody can verify. |
| A flag in the members' periodic report | Chosen. No messages while healthy. Measured: 40 of 40 report the miss, at each of 25 samples. |

One Byzantine member can raise a false alarm, which delays wipes and harms nothing else. The rule averages the gauge, because
one term with the margin would reset a plain `for` clause.

## Testing

Rules wait up to 30 minutes. Scaling their durations would test other rules, and scaling time would turn a healthy batch age into an
outage. The tests scrape real nodes for 4.5 s, repeat the recording for 35 minutes, continue each monotonic series at its rate, and evaluate
the shipped file with `promtool`. The scrape interval is 1.5 s, since at 1 s the age of idle batches could drift in one direction and look like a stall.

Free disk space is the one series that other processes change. On a busy shared disk its test can need several recordings.
