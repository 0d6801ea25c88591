# Test networks

**Problem.** Many local networks run at once, their nodes restart on fixed ports, and a benchmark needs 2 GB
of incompressible state on each of 40 machines. These choices were reasoned, and the sizes are computed.

| Question | Rejected | Chosen |
|---|---|---|
| Genesis records | Record bytes in the accounts file: 2 GB to copy to each machine, beside the store | Each account names a size, and nodes generate the bytes. 250,000 accounts take 14 MB, and the manifest roots still commit to every byte. Real networks start without records. |
| Ports | Port 0: the kernel may give a stopped node's port to an outgoing connection. Probing alone: another network takes it. | Blocks below the ephemeral range, each reserved by a symbolic link that dangles once the network's directory is gone. |
| Whether a node runs | A process ID file: IDs are reused, and zombies look alive | The process inherits a lock on that file. |
| Nodes of a crashed test | The parent-death signal, which is Linux-only and tied to a thread | The node exits when a pipe from its parent closes. |
