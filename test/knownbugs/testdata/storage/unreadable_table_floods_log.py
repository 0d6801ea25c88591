#!/usr/bin/env python3
"""A store table that cannot be opened must not make a node repeat the attempt without a backoff.

Usage: unreadable_table_floods_log.py BINARY [--control]
strace fails the opening of one table with EMFILE, from a validator's start. Each table is tried in turn. --control injects nothing.
"""
from cairn_harness import *

OBSERVATION_SECONDS, MAX_ERROR_COUNT = 4, 200


def run_test(network, is_control):
    network.create("--chains", 300, "--partitions", 2, "--state-bytes", "8MB")
    network.start_nodes()
    node, error_count = network.nodes[0], 0
    for path in sorted(node.data.glob("store/*.sst"))[:4]:
        node.stop(signal.SIGTERM)
        node.start(["strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", os.devnull, f"--trace-path={path}", "-e", "trace=openat",
                    *([] if is_control else ["-e", "inject=openat:error=EMFILE"])])
        time.sleep(OBSERVATION_SECONDS)
        if node.process.poll() is not None:
            raise SetupError(f"the node exited with {node.process.returncode}")
        log = node.read_log()
        if (error_count := log.count("level=ERROR")) > MAX_ERROR_COUNT:
            break
    return error_count > MAX_ERROR_COUNT, (f"expected at most {MAX_ERROR_COUNT} error lines in {OBSERVATION_SECONDS} s, got {error_count} in {len(log)} bytes; "
                                           f"/readyz answers {send_request(node.admin, '/readyz')[1].strip()[:200]}")


run_scenario(run_test)
