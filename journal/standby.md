# One pass, with finished partitions on standby

## Question

On 40 machines of 4 cores a joiner took 10 to 12 s beside plain copies of 5.3 to 7.2 s. Its first pass left cores idle, and its second left the link idle.
Does one pass keep both busy, if finished partitions do not vote yet? What else limits the rate of the download?
One machine has none of the network cost of these VMs, so the smallest cluster that answers this has 8 validators, of which 7 reach the durability margin.
