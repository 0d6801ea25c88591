#!/usr/bin/env python3
"""One client's single Submit takes every forwarding slot of a node, so another client's payments are refused.

Usage: forwarded-waits-block-other-clients.py BINARY [--control]

Delivery is paused, and one client submits 2,100 payments with WAIT_CREDITED in one call. --control submits 1,000.
The other client has another loopback address.
"""

import concurrent.futures
import http.client
import time

from api_common import Network, run_reproduction

ATTEMPT_COUNT = 10


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--nodes-per-validator", 2) as network:
        (payer,), (recipient, other_payer, other_recipient) = network.list_chains(0, 1), network.list_chains(1, 3)
        node, answers = network.find_node("validator-0", 0), []
        network.apply_fault("hold-delivery")
        submissions = [{"operation": network.create_transfer(payer, [(recipient, 1)]), "wait": "WAIT_CREDITED"} for _ in range(1000 if is_control else 2100)]
        with concurrent.futures.ThreadPoolExecutor() as executor:
            executor.submit(node.call_method, "Submit", {"submissions": submissions})
            time.sleep(3)
            connection = http.client.HTTPConnection(node.address, timeout=10, source_address=("127.0.0.3", 0))
            for _ in range(ATTEMPT_COUNT):
                request = {"submissions": [{"operation": network.create_transfer(other_payer, [(other_recipient, 1)])}]}
                result = node.call_method("Submit", request, connection=connection)["results"][0]
                answers.append(result["error"]["message"] if "error" in result else result["status"])
                time.sleep(1)
            network.apply_fault("release-delivery")
        sent_count = answers.count("STATUS_SENT")
        return sent_count == 0, f"expected {ATTEMPT_COUNT} sent payments of the other client, got {sent_count}: {sorted(set(answers))}"


run_reproduction(reproduce)
