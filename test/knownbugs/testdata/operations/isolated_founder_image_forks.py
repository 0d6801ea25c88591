#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]

A committee of one member grows to four (f = 1). The founder then returns to an image of its whole directory, nodes.toml
included, from before the growth, while the other members are paused. --control gives it the current nodes.toml.
"""
import json
import shutil
import signal
import time

from operator_network import SetupError, run_test, wait_until


def send_large_payment(network, recipient, *flags):
    return network.run_command("pay", "--from", 1, "--to", recipient, "--amount", 900000, "--timeout", "10s", *flags, check=False).returncode == 0


def test_founder_image(network, is_control):
    founders = ["alpha"]
    joiners = [f"joiner-{index}" for index in range(3)]

    def copy_images():
        network.stop_nodes(*founders)
        for node in founders:
            shutil.copytree(network.get_path(node), network.get_path(node + ".image"), ignore=shutil.ignore_patterns("RESERVE"))
        network.start_nodes(*founders)
        network.wait_until_ready(*founders)

    network.launch_network(founders, partition_count=1, chain_count=8)
    shutil.copytree(network.directory, network.get_path("old-client"))
    copy_images()
    for node in joiners:
        network.init_node(node)
    network.write_nodes_files(founders + joiners)
    network.start_nodes(*joiners)
    network.wait_until_ready(*joiners)
    network.change_committee(*[f"--add={node}={network.keys[node]}" for node in joiners])
    if not send_large_payment(network, 2):
        raise SetupError("the first payment was not credited")

    network.stop_nodes(*founders, signal_number=signal.SIGKILL)
    for node in founders:
        shutil.rmtree(network.get_path(node))
        shutil.copytree(network.get_path(node + ".image"), network.get_path(node))
    if is_control:
        network.write_nodes_files(founders + joiners)
    for node in joiners:
        network.processes[node].send_signal(signal.SIGSTOP)
    network.start_nodes(*founders)
    is_paid_twice = wait_until(lambda: network.is_ready(*founders), 20) and send_large_payment(network, 5, "--network", "old-client")
    for node in joiners:
        network.processes[node].send_signal(signal.SIGCONT)
    time.sleep(8)
    balances = {}
    for client in ("old-client", "network"):
        results = [network.run_command("chain", "show", chain, "--json", "--network", client, check=False) for chain in (2, 5)]
        balances[client] = [json.loads(result.stdout)["balance"] if result.returncode == 0 else None for result in results]
    conflict_count = sum("conflicting certificates" in network.read_file(f"{node}/node.log") for node in network.listed)
    return is_paid_twice or conflict_count > 0, (
        f"expected one history, got second payment of 900000 credited: {is_paid_twice}; balances of chains 2 and 5: {balances}; "
        f"ready: {[network.is_ready(node) for node in network.listed]}; nodes with conflicting certificates: {conflict_count}")


run_test(test_founder_image)
