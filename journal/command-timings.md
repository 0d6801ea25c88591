# Command timings

Snapshot files are verified by concurrent tasks, with a garbage collection target of 400%.
