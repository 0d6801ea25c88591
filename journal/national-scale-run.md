# The national scale on 480 machines

## The question

Does a validator of 12 nodes rejoin a network of 100 million chains at 100,000 payments/s, how long does it take, and which limit comes first? One partition's share has run on 40 machines of one core, and predicts a rejoin of 25 s.
That run had no payments between partitions, which are eleven twelfths of the real ones. Each partition needs 40 separate machines, so nothing smaller than 480 answers this. The same machines then repeat the small and the dense layout, with the load from six workers.
