#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control] [--all-released]

Two of four members run f5c4ce1 (CAIRN_VERSION2_BINARY), as in a rolling upgrade. Every wall clock steps 15 s forward, and the operator restarts
those two, one at a time, as their warning advises. Payments must continue. --control keeps the clocks as they are. With --all-released all four run f5c4ce1.
"""
import json
import os
import sys
import time

from cairn_network import require_condition, run_script, wait_until
from fence_common import start_ready_nodes

RELEASED_BINARY = os.environ["CAIRN_VERSION2_BINARY"]


def run_scenario(network, is_control):
    network.binary = RELEASED_BINARY
    network.launch_nodes("--validators=4", "--chains=20", "--partitions=1")
    nodes = network.nodes
    for node in [] if "--all-released" in sys.argv else nodes[:2]:
        node.kill_process()
        node.binary = os.path.abspath(sys.argv[1])
        start_ready_nodes(network, [node])
    time.sleep(3)
    for node in nodes:
        node.set_faults(wall_clock_offset_ns=0 if is_control else 15 * 10**9)
    time.sleep(2)
    require_condition(network.send_payment(1, 2, 10).returncode == 0, "a credited payment after the step")
    for node in nodes[2:]:
        node.kill_process()
        (node.directory / "faults.json").write_text(json.dumps(node.faults))
        node.start_process()
        network.wait_ready([node], 8)
    time.sleep(3)
    first_height = nodes[0].get_heights()[0]
    has_advanced = wait_until(lambda: nodes[0].get_heights()[0] > first_height + 2, 25)
    payment = network.send_payment(3, 4, 8)
    return not has_advanced, (f"expected new batches with four running members, got heights {first_height} and then {nodes[0].get_heights()[0]}; "
                              f"pay exit {payment.returncode}; ready {[node.is_ready() for node in nodes]}")


run_script(run_scenario)
