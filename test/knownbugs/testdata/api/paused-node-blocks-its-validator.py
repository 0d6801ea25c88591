#!/usr/bin/env python3
"""While one node of a validator is paused, a client with a 10 s request timeout never gets an answer from its other node.

Usage: paused-node-blocks-its-validator.py BINARY [--control]

The timeout is that of examples/python/pay.py. --control kills the node instead of pausing it.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from api_common import ApiError, Network, run_reproduction

REQUEST_TIMEOUT_SECONDS, ATTEMPT_COUNT = 10, 3


def call_with_retries(call):
    for _ in range(ATTEMPT_COUNT):
        try:
            return call()
        except (TimeoutError, ApiError):
            time.sleep(1)
    return None


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--nodes-per-validator", 2) as network:
        payer, recipient = network.list_chains(0, 1)[0], network.list_chains(1, 1)[0]
        healthy, failed = network.find_node("validator-1", 0), network.find_node("validator-1", 1)
        failed.send_signal(signal.SIGKILL if is_control else signal.SIGSTOP)
        try:
            time.sleep(3)
            transfer = network.create_transfer(payer, [(recipient, 250)])
            answers = list(ThreadPoolExecutor().map(call_with_retries, (
                lambda: healthy.submit_operation(transfer, "WAIT_CREDITED", REQUEST_TIMEOUT_SECONDS)["status"],
                lambda: healthy.call_method("GetChain", {"chain": recipient}, REQUEST_TIMEOUT_SECONDS)["chain"]["balance"])))
            balance = network.find_node("validator-2", 1).call_method("GetChain", {"chain": recipient})["chain"]["balance"]
        finally:
            if not is_control:
                failed.send_signal(signal.SIGCONT)
        return answers[0] != "STATUS_CREDITED" or answers[1] is None, (
            f"expected CREDITED and a balance within {ATTEMPT_COUNT} attempts of {REQUEST_TIMEOUT_SECONDS} s, got {answers}; validator-2 reports balance {balance}")


if __name__ == "__main__":
    run_reproduction(reproduce)
