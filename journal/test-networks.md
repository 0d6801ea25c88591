# Test networks

**Problem.** Many local networks run at once, their nodes restart on fixed ports, and a benchmark needs 2 GB
of incompressible state on each of 40 machines. These choices were reasoned, and the sizes are computed.

| Question | Rejected | Chosen |
|---|---|---|
| Genesis records | Record bytes in the accounts file: 2 GB to copy to each machine, beside the store | Each account names a size, and nodes generate the bytes. 250,000 accounts take 14 MB, and the manifest roots still commit to every byte. Real networks start without records. |
| Ports | Port 0: the kernel may give a stopped node's port to an outgoing connection. Probing alone: another network takes it. | Blocks below the ephemeral range, each reserved by a symbolic link that dangles once the network's directory is gone. |
| Whether a node runs | A process ID file: IDs are reused, and zombies look alive | The process inherits a lock on that file. |
| Nodes of a crashed test | The parent-death signal, which is Linux-only and tied to a thread | The node exits when a pipe from its parent closes. |

## "Address already in use"

Two runs failed to start, one on a separate VM and one beside other networks. Their logs were not kept. Measured starts of 8 nodes:

| Ephemeral range | Host | Failed |
|---|---|---|
| 32768-60999, the default; 2 or 3 networks at once | 127.0.0.1 | 0 of 145 |
| 10000-60999, in a network namespace | 127.0.0.1 | 1 of 60 |
| 10240-32767, likewise | 127.0.0.1 | 5 of 150 |
| The same | 127.0.0.2 | 0 of 150 |

With an overlapping range, one node's outgoing connection takes the port of another that has not started yet. Choosing ports outside the
range fails for the common setting 1024-65535. Outgoing loopback connections come from 127.0.0.1, so nodes now listen on 127.0.0.2
if the ranges overlap. The VM's range is not known, so this is the only cause found, not a proven one. The second failure, with the
default range, was not reproduced. Networks with different `TMPDIR`s do not see each other's reservations, which could explain it.
