# Latency and backlog when many validators rejoin

## Problem

On 40 VMs at 30,000 payments/s, settlement p99 was 14 to 21 s while 13 validators rejoined. After 30 had rejoined, the
backlog of 33 s took about 33 s to drain, and some payments expired.
