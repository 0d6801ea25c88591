#!/usr/bin/env python3
"""A coordinated merge loses confirmed payments if the partition was moved under the previous release.

Usage: merge_with_upgrade_resumes_from_unhosted_data.py BINARY [--control]
CAIRN_VERSION2_BINARY is a build of f5c4ce1. The control restarts every node with BINARY before the merge.
"""
import json
import os
import shutil

from operator_network import SetupError, run_test, wait_until

VALIDATORS, CHAIN_COUNT = ["alpha", "beta", "gamma", "delta"], 8


def assign_partitions(network, node, entry, partitions):
    network.set_option(node, "partitions", partitions)
    network.write_file(f"{node}/entry.toml", f"{entry}partitions = {partitions}\n")


def read_balances(network):
    documents = [json.loads(network.run_command("chain", "show", chain, "--json").stdout) for chain in range(CHAIN_COUNT)]
    return [int(document["balance"]) for document in documents]


def test_merge_keeps_payments(network, is_control):
    current_binary, network.binary = network.binary, os.environ["CAIRN_VERSION2_BINARY"]
    network.launch_network(VALIDATORS, chain_count=CHAIN_COUNT)
    entries = {validator: network.read_file(f"{validator}/entry.toml") for validator in VALIDATORS}
    for validator in VALIDATORS:
        node = validator + "-2"
        os.mkdir(network.get_path(node))
        shutil.copy2(network.get_path(validator, "node.key"), network.get_path(node))
        network.init_node(node, "--partitions", "1", name=validator)
        network.stop_nodes(validator)
        assign_partitions(network, validator, entries[validator], [0])
        network.write_nodes_files([*network.listed, node])
        network.start_nodes(validator, node)
        network.wait_until_ready(validator, node)
    for sender in range(1, CHAIN_COUNT - 1):
        if network.send_payment(sender, 0)["status"] != "credited":
            raise SetupError("a payment was not credited before the merge")
    wait_until(lambda: sum(each["outbox_messages"] for each in json.loads(network.run_command("status", "--json").stdout)["validators"]) == 0, 20, "every ack")
    balances_before = read_balances(network)

    network.binary = current_binary
    if is_control:
        network.stop_nodes(*network.listed)
        network.start_nodes(*network.listed)
        network.wait_until_ready(*network.listed)
    for validators in [VALIDATORS]:
        removed_nodes = [validator + "-2" for validator in validators]
        network.stop_nodes(*validators, *removed_nodes)
        for validator in validators:
            assign_partitions(network, validator, entries[validator], [0, 1])
        network.write_nodes_files([node for node in network.listed if node not in removed_nodes])
        network.start_nodes(*validators)
        if not wait_until(lambda: network.is_ready(*validators), 20):
            return False, "expected unchanged balances or a refusal to serve; got merged nodes that are not ready"
    balances_after = read_balances(network)
    status = network.run_command("status", "--check", check=False)
    print(f"{status.stdout}balances before: {balances_before}\nbalances after:  {balances_after}")
    return balances_after != balances_before, (f"expected unchanged balances with the sum {sum(balances_before)}, or a refusal to serve; "
                                               f"got the sum {sum(balances_after)} and status --check exit {status.returncode}")


run_test(test_merge_keeps_payments)
