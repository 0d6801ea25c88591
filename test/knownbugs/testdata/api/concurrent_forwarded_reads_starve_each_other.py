#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]

CALLER_COUNT callers read one payroll block for 12 s through a node that forwards the call, and retry after OVERLOADED. The node must answer
at least a third as many calls as it does for 4 callers. With --control there are 4 callers in both phases.
"""
import collections
import concurrent.futures
import os
import time

from api_common import ApiError, Network, require_status, run_reproduction

CALLER_COUNT, MEMORY_LIMIT = int(os.environ.get("CALLER_COUNT", "28")), os.environ.get("MEMORY_LIMIT", "512MiB")


def measure_answers(node, request, caller_count, duration_seconds):
    """Return the answers per second, and the count of each result."""
    start_time = time.monotonic()

    def read_blocks(_):
        results = []
        while time.monotonic() < start_time + duration_seconds:
            try:
                node.call_method("GetBlock", request)
                results.append("answered")
            except ApiError as error:
                results.append(error.reason)
                time.sleep(0.05)
        return results

    with concurrent.futures.ThreadPoolExecutor(caller_count) as executor:
        counts = collections.Counter(result for results in executor.map(read_blocks, range(caller_count)) for result in results)
    return counts["answered"] / (time.monotonic() - start_time), dict(counts)


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--nodes-per-validator", 2, "--chains", 100, "--memory-limit", MEMORY_LIMIT) as network:
        host, forwarder = network.find_node("validator-1", 0), network.find_node("validator-1", 1)
        payer, recipient = network.list_chains(0, 2)
        result = require_status(host.submit_operation(network.create_transfer(payer, [(recipient, 1)] * 9000, b"r" * 64)), "STATUS_SENT")
        request = {"chain": payer, "height": result["blockHeight"], "batchHeight": result["batchHeight"], "encoding": "ENCODING_CANONICAL"}
        time.sleep(2)
        base_rate, _ = measure_answers(forwarder, request, 4, 4)
        rate, counts = measure_answers(forwarder, request, 4 if is_control else CALLER_COUNT, 12)
        return rate < base_rate / 3, f"4 callers got {base_rate:.1f} answers/s; the second phase got {rate:.1f} answers/s: {counts}"


run_reproduction(reproduce)
