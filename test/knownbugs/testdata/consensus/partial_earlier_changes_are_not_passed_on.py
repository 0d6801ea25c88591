#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]    CAIRN_VERSION2_BINARY must name a build of f5c4ce1.

Under f5c4ce1, four validators without an archive are wiped in turn, with epoch 1 as their trust root. They are then upgraded.
One misses the change to epoch 2, and the others restart with epoch 2 as their trust root. They store that change, so the
fourth must learn it. --control upgrades before the wipes.
"""
import os
import time

from cairn_network import require_condition, run_script


def run_scenario(network, is_control):
    binary, network.binary = network.binary, os.environ["CAIRN_VERSION2_BINARY"]
    network.launch_nodes("--validators=4", "--chains=20")

    def change_committee(leader_term_seconds):
        network.run_command("committee", "submit", network.prepare_committee_change("--leader-term", f"{leader_term_seconds}s"))
        path = network.root_directory / f"trust-root-{leader_term_seconds}.json"
        network.run_command("committee", "show", "--output", path)
        (network.directory / "trusted-epoch.json").write_bytes(path.read_bytes())
        return path

    def restart_in_turn(nodes, node_binary, trust_root_path, wipes_data):
        for node in nodes:
            node.delete_data() if wipes_data else node.kill_process()
            config_path, node.binary = node.directory / "config.toml", node_binary
            lines = [line for line in config_path.read_text().splitlines() if not line.startswith("trusted_epoch_file")]
            config_path.write_text("\n".join([f"trusted_epoch_file = '{trust_root_path}'", *lines, ""]))
            node.start_process()
            require_condition(network.wait_ready([node], 40), "a ready validator after its restart")
            time.sleep(2.5 if wipes_data else 0)

    first_root_path = change_committee(11)
    restart_in_turn(network.nodes, binary if is_control else network.binary, first_root_path, True)
    restart_in_turn(network.nodes, binary, first_root_path, False)
    network.binary, lagging_node = binary, network.nodes[0]
    lagging_node.kill_process()
    restart_in_turn(network.nodes[1:], binary, change_committee(12), False)
    lagging_node.start_process()
    is_ready = network.wait_ready([lagging_node], 20)
    print(lagging_node.describe_state())
    return not is_ready, f"expected the returning validator to be ready within 20 s, got ready={bool(is_ready)}"


run_script(run_scenario)
