# Version 4 on 40 machines, again

## The questions

[The first run](version-4-on-40-machines.md) left two questions that one machine cannot answer, because both depend on the network stack of small VMs.

1. Were the p99 spikes of 2 to 3 s the load generator's, and have its fixes removed them?
2. Where do a joiner's 32 CPU-seconds go on such a VM? A profile on one machine explained only 24 to 26.

The smallest cluster that answers them is the large layout without archives. A later run on the same layout compares the result with 0e0bb7a, alternately.
