#!/usr/bin/env python3
"""A retry of a credited transfer gets a non-retryable refusal from the other node of a lagging validator.

Usage: sibling-node-refuses-credited-retry.py BINARY [--control]

A validator with two nodes is cut off for under 4 s while a chain is opened and paid. The retry has no routing option
and goes to the node that does not host the payer. --control omits the cut.
"""

from api_common import Network, require_status, run_reproduction


def reproduce(binary, is_control):
    with Network(binary, "--validators", 4, "--nodes-per-validator", 2, "--leader-term", "60s") as network:
        payer, other = network.list_chains(0, 2)
        recipient = network.list_chains(0, 1, 1000)[0]
        hosts = [network.find_node(f"validator-{index}", 0) for index in range(4)]
        statuses = [host.call_method("GetStatus", {})["status"] for host in hosts]
        keys = [host.read_private_key().public_key().public_bytes_raw().hex() for host in hosts]
        lagging, healthy = [index for index in range(4) if keys[index] not in statuses[0]["partitions"][0]["consensus"]["leader"]][:2]
        sibling = network.find_node(f"validator-{lagging}", 1)
        require_status(sibling.submit_operation(network.create_transfer(payer, [(other, 1)])), "STATUS_SENT")
        if not is_control:
            network.apply_fault("partition", "--validators", lagging)
        require_status(hosts[healthy].submit_operation(network.create_opening(recipient)), "STATUS_SENT")
        transfer = network.create_transfer(payer, [(recipient, 250)])
        require_status(hosts[healthy].submit_operation(transfer, wait="WAIT_CREDITED"), "STATUS_CREDITED")
        retry = sibling.submit_operation(transfer)
        error = retry.get("error")
        return error and not error.get("retryable"), f"expected the first outcome or a retryable error, got {error or retry['status']}"


if __name__ == "__main__":
    run_reproduction(reproduce)
