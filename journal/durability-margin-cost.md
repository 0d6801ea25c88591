# What the durability margin costs

With the margin, a leader of 40 members waits for the 31st commit vote instead of the 27th. Setting
`replica.consensus.margin_wait` to `0s` certifies at the quorum (`TestZeroMarginWaitCertifiesAtQuorum`). Nearly every
certificate then counts as a margin miss.

| Measured | Margin | No margin |
|---|---|---|
| Batch duration in simulated time: 40 members, delays of 0 to 4 ms, mean of 50 | 19.0 ms | 18.4 ms |
| Median settlement, with the setup of [split-signature-checks.md](split-signature-checks.md) | 92, 90, 117 ms | 89, 102, 108 ms |
| p99 of the same runs | 136, 143, 230 ms | 157, 190, 211 ms |

In a healthy committee the cost is below the noise. It appears when 10 to 13 members of 40 stop without refusing
connections: each batch then waits the full 80 ms until they leave the activity window of 1 s. It also appeared where
we had not expected it, in every timeout certificate of a failover: see
[consensus-failure-detection.md](consensus-failure-detection.md).

The margin stays on. Without it, wiping the fastest quorum forks the partition
(`TestMarginSurvivesWipeOfFastestQuorum`).

On 40 VMs of 4 cores at 30,000 payments/s the cost is visible, because the 31st vote is more often that of a node that
is collecting garbage or is short of CPU time. One pair of runs **measured** p50 630 and p99 5,018 ms with the margin,
and 480 and 2,944 ms without. Runs of one configuration differ by as much, so the size is uncertain. Neither meets the target.
