#!/usr/bin/env python3
"""Concurrent GetChain calls with include_proof build their proofs before any budget is charged.

Usage: proof-reads-exceed-memory-limit.py BINARY [--control]

One client reads, in 150 concurrent calls, a chain whose latest block is a payroll. --control omits include_proof.
"""

import collections
import concurrent.futures
import time

from api_common import ApiError, Network, require_status, run_reproduction

MEMORY_LIMIT_MIB, CALL_COUNT = 256, 150


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--memory-limit", f"{MEMORY_LIMIT_MIB}MiB", "--cores-per-node", 2, "--checkpoint-interval", "2m") as network:
        node = network.nodes[0]
        require_status(node.submit_operation(network.create_transfer(1, [(2, 1)] * 10_000, b"r" * 170), "WAIT_CREDITED"), "STATUS_CREDITED")
        time.sleep(6)

        def read_chain(_):
            try:
                node.call_method("GetChain", {"chain": 1, "options": {"includeProof": not is_control}})
                return "answered"
            except ApiError as error:
                return error.reason

        with concurrent.futures.ThreadPoolExecutor(CALL_COUNT) as executor:
            answer_counts = dict(collections.Counter(executor.map(read_chain, range(CALL_COUNT))))
        peak = node.read_memory_mib("VmHWM")
        return peak > 1.5 * MEMORY_LIMIT_MIB, f"expected a peak RSS of at most {MEMORY_LIMIT_MIB} MiB, got {peak} MiB; calls: {answer_counts}"


run_reproduction(reproduce)
