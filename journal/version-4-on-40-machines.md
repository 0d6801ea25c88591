# Version 4 on 40 machines

## The question

On one machine, version 4 rejoins as fast as a plain copy to the shared disk. That says nothing about links, about the network stack of small VMs, or about the
31st-fastest voter. So: where does the time go on 40 separate machines, now that execution is cheap, for one joiner, 13 and 30, and at 70,000 payments/s?
The answer chooses the next work on speed. The smallest cluster that answers it is the large layout without archives, with 0e0bb7a on the same machines as the control.
