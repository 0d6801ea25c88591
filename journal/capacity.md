# Capacity on 40 machines

## The question

Where do the median and the slowest batches spend their time at 90,000 payments/s, once the load generator has its own machines? Do fewer partitions or shedding change that?
A quorum of 27 on uneven hosts sets the tail, so the smallest cluster that answers this is the large layout.
