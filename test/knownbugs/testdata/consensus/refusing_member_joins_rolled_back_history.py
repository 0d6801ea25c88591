#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]

One member's progress record proves that a batch is lost, but the other three certify a new history, and that member joins it.
validator-3 is stopped before a payment. Then validator-2 returns to a machine image, validator-1 loses its machine, and
validator-0 loses only its data directory. --control restores only the data directory of validator-2.
"""
import shutil
import time

from cairn_network import require_condition, run_script, wait_until
from fence_common import *


def run_scenario(network, is_control):
    network.launch_nodes("--validators=4", "--chains=20", "--partitions=1")
    nodes = network.nodes
    restored_names = ["data"] if is_control else ["data", "launched"]
    kill_nodes(nodes[2:3])
    copy_backup(nodes[2], restored_names)
    start_ready_nodes(network, nodes)
    kill_nodes(nodes[3:])
    time.sleep(2)
    require_condition(send_large_payment(network, 2), "the first payment to be credited")
    time.sleep(2)
    acknowledged = require_condition(read_chain(nodes[0], 2), "a read of the recipient")
    kill_nodes(nodes)
    nodes[0].delete_data()
    nodes[1].delete_data()
    shutil.rmtree(nodes[1].directory / "launched")
    restore_backup(nodes[2], restored_names)
    start_nodes(nodes)
    if not network.wait_ready(nodes[1:], 25):
        require_condition("may be old" in nodes[0].describe_state() + nodes[0].read_log(), "a report of old state")
        return False, "expected a refusal, got a refusal: " + nodes[0].describe_state()[:300]
    is_ready = network.wait_ready(nodes[:1], 15)
    current = read_chain(nodes[0], 2)
    is_paid_twice = send_large_payment(network, 5)
    return is_paid_twice, (
        f"expected no certificate while validator-0 has recorded a lost batch, got second payment credited: {is_paid_twice}; "
        f"validator-0 ready: {is_ready}, read {acknowledged} and then {current}, logged old state: {'may be old' in nodes[0].read_log()}; "
        f"status --check exit {network.run_command('status', '--check', check=False).returncode}")


run_script(run_scenario)
