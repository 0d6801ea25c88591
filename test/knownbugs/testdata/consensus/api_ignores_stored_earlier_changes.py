#!/usr/bin/env python3
"""Usage: SCRIPT BINARY [--control]

After one committee change, four validators restart in turn with the new epoch as trusted_epoch_file. Both archives
are then down. Each validator still stores the change. With genesis as its trust root, `committee show` must print
epoch 1 and `status` must succeed.
--control keeps the archives running.
"""
import re

from cairn_network import require_condition, run_script


def run_scenario(network, is_control):
    network.launch_nodes("--validators=4", "--archives=2", "--chains=20")
    require_condition(network.send_payment(1, 2, 20).returncode == 0, "a payment before the change")
    network.run_command("committee", "submit", network.prepare_committee_change("--leader-term", "11s"))
    trust_root_path = network.root_directory / "trusted-epoch.json"
    network.run_command("committee", "show", "--output", trust_root_path)
    for node in network.nodes:
        if not node.is_archive:
            node.kill_process()
            config_path = node.directory / "config.toml"
            lines = [line for line in config_path.read_text().splitlines() if not line.startswith("trusted_epoch_file")]
            config_path.write_text("\n".join([f"trusted_epoch_file = '{trust_root_path}'", *lines, ""]))
            node.start_process()
            require_condition(network.wait_ready([node], 30), "a ready validator after its restart")
    for node in network.nodes:
        if node.is_archive and not is_control:
            node.kill_process()

    results = {"committee show": network.run_command("committee", "show", "--timeout=5s", check=False),
               "status": network.run_command("status", check=False)}
    for name, result in results.items():
        print(f"{name}: {result.stdout[:80]!r} {result.stderr[:400]}")
    statuses = {name: result.returncode for name, result in results.items()}
    epochs = re.findall(r"epoch\s+(\d+)", results["committee show"].stdout)[:1]
    return any(statuses.values()) or epochs != ["1"], f"expected epoch 1 and exit status 0 of each command, got epoch {epochs} and {statuses}"


run_script(run_scenario)
